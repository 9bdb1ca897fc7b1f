# A flag that is stuck at 0 passes (no fix is possible)

A model found it while adding [the check of default values](../../decisions/gate-default-values.md). The model of such an hour lacks the flag's coefficient.

**Proof.** Let the flag mark a fifth of the rows, which have a higher click rate. In one history the logging fails, and writes 0 for them. In the other, the campaign that
the flag marks ends, and the same impressions go to an equally good campaign without a flag. Every cell and every label is equal. The second hour is healthy, and its model
is better than the one in service, which predicts too few clicks.

**Test.** The case `stuck_flag` in `tests/validation/test_undetected_faults.py` is an expected failure.
