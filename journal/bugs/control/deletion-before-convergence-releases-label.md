# Deleting a model before it has converged releases its label

Found by a model that wrote none of the code, testing the operator's commands.

**Symptom.** A conversion model was deleted while its first retrain waited. The click model was then published with
`converted` as a feature.

**Cause.** A deletion kept only `ModelRecord.label`, which the first convergence sets.

**Fix.** A label is [reserved permanently at its request](cancelled-retrain-releases-label.md).

**Test.** The case "deletion" of `test_label_stays_reserved_for_every_model` in `tests/control/test_reserved_labels.py`.

**Cost.** That of the linked fix.
