# A window found no older hour if the key was a double

Found by a model that wrote none of the code, testing clients and connectors.

**Symptom.** `hour=12 --window 3` trained on one hour, with exit status 0.

**Cause.** Older partitions were named only as `11.0`, which the pattern did not match.

**Fix.** An integral float is named as an integer.

**Test.** `test_window_of_a_double_key`.

**Cost.** None.
