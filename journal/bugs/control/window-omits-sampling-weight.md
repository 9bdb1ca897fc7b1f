# A window trained on sampled hours without the weight that had corrected them

Found by a model that wrote none of the code, testing connectors.

**Symptom.** Sampling ended, and the request omitted `--weight`. The window kept three sampled hours, and the published model had a calibration of 2.09 and a log-loss 10.9% worse than its predecessor's.

**Cause.** Only the recorded `negative_sampling_rate` was compared, although a weight or an offset can correct for sampling too.

**Fix.** A window skips a snapshot on which the model was trained with a weight or an offset that the request omits, and one without a record that lies next to it.

**Test.** `test_snapshots_whose_correcting_column_the_request_omits_are_skipped` in `tests/control/test_sampling_rates.py`.

**Cost.** The records do not show what a column was for. After any weight or offset is dropped or replaced, the window therefore starts again from one snapshot.
