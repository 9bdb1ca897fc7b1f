# A model's former label becomes a feature 100 retrains after a label change

Found by a model that wrote none of the code, testing ordinary use over many hours.

**Symptom.** A conversion model changed its label from `converted` to `converted_7d`. 50 hours later, the click model was
published with `converted` as a feature, although no file or setting had changed.

**Cause.** Only the retained retrains showed the former label, and they expired.

**Fix.** A label is [reserved permanently at its request](cancelled-retrain-releases-label.md).

**Test.** The case "label change" of `test_label_stays_reserved_for_every_model` in `tests/control/test_reserved_labels.py`.

**Cost.** That of the linked fix.
