# A corrected old hour replaced the newest one

**Found by** a model that wrote none of the code, testing the order of wrapping names.

**Symptom.** With `hour-%H` and `hour-23` in service, a request for the corrected `hour-06` replaced it without `--allow-older`.

**Cause.** The cycle overruled the numbers if the files were recent, as they are after any correction.

**Fix.** The order by modification times is removed. It was the second attempt to guess a name's day, after that by
[submission times](corrected-lag-stalls-schedule.md). The cycle of the model in service now only adds a refusal, and never of a due
time: a request or an override is older if its name precedes the scheduled one in service, and cannot have recurred by the clock.
Overruling the numbers only for adjacent names was rejected: a correction of `hour-00` at 23:30 looks like the next `hour-00`.

**Test.** `test_corrected_hour_with_a_lower_number_never_replaces_the_scheduled_model`, for every hour and five lags, and
`test_request_for_a_name_that_has_recurred_replaces_the_scheduled_model`, in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** These are open again, as in 0.3.0, and have expected failures:

- [`hour-00` is refused after `hour-23`](newer-wrapped-name-is-refused.md).
- [A delayed `hour-23` replaces `hour-00`](delayed-request-replaces-wrapped-hour.md).
- [A due hour replaces a later one](ahead-hour-is-replaced.md), or supersedes its request if that has `--allow-older`.
- Yesterday's name passes for today's if it is within the lag, or nearer in the next cycle than in the previous one.
