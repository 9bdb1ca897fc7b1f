# A sibling `dt=0000-00-00` fails every window

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** `train --window 2` refused the series, saying that its last number may be an id.

**Cause.** `_check_keyless_field` blamed the last field for any invalid time.

**Fix.** It refuses only a name that would be a time with another last number.

**Test.** `test_window_ignores_a_placeholder_date` in `tests/datasets/test_completion.py`.

**Cost.** Not measured.
