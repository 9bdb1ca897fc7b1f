# The hour after an ungated publication has no check for default values

**Found by** a model that wrote none of the code, testing a change of the gate.

**Symptom.** With a window of one, an hour with -99 in 4% of a column was published after one with `--no-gate`. Its log-loss on healthy rows was 8.5% higher.

**Cause.** An ungated publication clears `Baseline.profiles`, so the next hour has nothing to be compared with.

**Failed attempts.** Keeping the earlier profiles rejected that hour, but also a healthy one after an ungated hour had introduced the same value on purpose.
Building profiles from the ungated hour changed nothing: the inferred reason is that its rounds collect no sampled modes.

**Tests.** `tests/validation/test_ungated_default_values.py` has both cases. The first is an expected failure.

**Later change.** [This decision](../../decisions/gate-accepted-ranges.md) supersedes what is called open above.
