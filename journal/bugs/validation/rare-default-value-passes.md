# A distant default value in under 2% of the rows passes

A model found it while adding [the check of default values](../../decisions/gate-default-values.md). With -30 in 1.4% of the cells of a standard normal column,
a window of one published a model that had lost the slope.

**Cause.** The check needs both 10 deviations and 2% of the rows. The harm depends on the share times the squared distance.

**Failed attempt.** Below 2%, the distance had to grow so that this product stayed the same, and the value had to fill 50 rows. On 42 generated series, that rejected 61 of 95
models over 2% worse, against 44, and no more of 592 healthy hours. But a small share follows from a slight change of the mean, and three other kinds of hours were then blamed:

- A column times 10, in `test_expired_reverts.py`. An upper limit on the variance cured that.
- A valid high bid in 0.5% of the rows, in every hour until an override. A model that wrote none of the code found it, testing the change.
- A healthy hour after a change of the sampling rate, in `tests/training/test_gate.py`.

It was reverted. A fix needs the count of the cells that equal a column's extreme, which workers do not send.

**Tests.** The case `rare_default` in `tests/validation/test_undetected_faults.py` is an expected failure. `test_a_rare_distant_value_that_the_clicks_follow_is_no_default` is its healthy counterpart.

**Later change.** [This decision](../../decisions/gate-accepted-ranges.md) supersedes what is called open above.
