# `snapshots.completion` stands for `label_marker`, so a model trains on incomplete labels

Found by a model that wrote none of the code, combining documented settings.

**Symptom.** With `completion = "job-commit"`, a conversion model published three hours without `_LABELS_FINAL`. Its calibration on final labels was 0.33.

**Cause.** `label_marker` was passed on as the snapshot's marker, and `has_marker` accepts a substitute for any marker. `parent-marker` and
`train` had the same fault.

**Fix.** `apply_label_marker` gives such a model the completion rule `marker`, for requests, windows, discovery and preloads.

**Tests.** `test_label_marker_needs_its_own_file` in `tests/datasets/test_completion.py`, and `tests/nodes/coordinator/test_simulated_writer.py`.

**Cost.** A label marker in a parent directory no longer counts; not measured.
