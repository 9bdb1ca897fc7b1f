# `model promote` reported a version that it left out of service

**Found by** a model that wrote none of the code, testing the control plane. A candidate was promoted and reverted, and trained again on corrected
files. A second promotion of the first version exited 0.

**Cause.** A repeated promotion returns its first copy. The command asked whether the retrain's current attempt had been replaced, which was another
model.

**Fix.** `model promote` and `model override` compare the returned version with the one in service.

**Failed attempt.** The leader answered such a repetition with 409. That was undone, because programs and the acceptance suite rely on getting the
first copy, so `Client` and the HTTP API still return it.

**Test.** `tests/cli/test_repeated_promotion.py`.

**Cost.** One more read for each command.
