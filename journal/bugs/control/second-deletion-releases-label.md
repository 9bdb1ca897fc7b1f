# Deleting a model's name a second time releases its first label

Found by a model that wrote none of the code, testing the operator's commands.

**Symptom.** A model with the label `converted` was deleted. Its name was used with another label, and deleted again.
The click model was then published with `converted` as a feature.

**Cause.** The state kept one label for each deleted name, and did not apply it to a new model of that name.

**Fix.** A label is [reserved permanently at its request](cancelled-retrain-releases-label.md).

**Test.** The case "second deletion" of `test_label_stays_reserved_for_every_model` in `tests/control/test_reserved_labels.py`.

**Cost.** That of the linked fix.
