# A window applied a new sampling rate to its older hours

A model that wrote none of the code found it, testing models and the release gate. After `negative_sampling_rate` went from 0.1 to 0.02, a window of 4 published a model that predicted 26% of the clicks.

**Cause.** The files do not state their rate, and the loader gave every snapshot that of the retrain.

**Fix.** The rate that a retrain states belongs to its newest snapshot. The published checkpoint keeps the first and the last
snapshot of each run of one rate, and the retrain records add those of rejected hours. Before anything is loaded, a window skips
an older snapshot of another rate. It also skips one without a stated rate, unless its nearest neighbours have the retrain's.

Training each hour with its remembered rate would keep the window whole. I chose to skip, because a changed setting may also
correct a wrong one, and the remembered rates would then miscalibrate the model just as silently.

**Tests.** `tests/validation/test_window_settings.py`, the two tests of sampling rates.

**Cost.** After a change, the window starts again from one snapshot. A rate that changes every hour leaves a window of one.
Checkpoints have format version 4. `train` has no history, so it still gives its one rate to every snapshot.
