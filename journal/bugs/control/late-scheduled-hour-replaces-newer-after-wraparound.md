# A late scheduled hour replaced a newer one after the names wrapped around

A model that wrote none of the code found it while testing the release gate and the order of retrains. With the pattern
`hour-%H`, a late hour-23 was published over hour-00.

**Cause.** The queue ordered the two by name, so hour-00 did not supersede the waiting hour-23.

**Fix.** Retrains of a schedule whose names wrap around supersede each other in the order of their requests.

**Test.** `test_scheduled_snapshot_supersedes_a_late_one_whose_name_is_higher_after_a_wraparound`.

**Cost.** None.
