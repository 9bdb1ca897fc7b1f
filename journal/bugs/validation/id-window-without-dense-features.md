# A window of an id model without dense features ended in an internal error

A model that wrote none of the code found it, training with `--ids` and `--window 3` on a table that has no other feature. Three attempts raised `TypeError`, and
`train` printed "number 3 is a checkpoint of an id model" instead.

**Cause.** The gate combined a boolean array with a list of one flag for each feature, and NumPy takes an empty list for floats. `train` then asked for the failed retrain's last
number as a version, which an id model's earlier rounds are not.

**Fix.** The list has an explicit type; a search found no other mask that is combined with a bare list. `train` and `sweep` raise the retrain's own reason if a failed retrain has no readable version.

**Failed attempt.** With only that change, the comparison of the window's hours failed next, on the maximum of no columns. It now has an initial value.

**Test.** `tests/cli/test_id_only_window.py`.

**Cost.** None.
