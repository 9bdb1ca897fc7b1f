# A repaired copy kept its shard invalid

A model that wrote none of the code found it, testing retrains. A standby lacked a file. After it was copied, every
submission still failed with `have different files`.

**Cause.** The error was stored in the cached table, which was rebuilt only for a file that it lacked.

**Fix.** The workers' listings are compared anew in each retrain, and a table holds no verdict.

**Test.** `test_corrected_disks_of_a_shard_train_whatever_an_earlier_retrain_saw` in `tests/nodes/coordinator/test_authority.py`.

**Cost.** The leader compares each copy in each retrain. Not measured at scale.
