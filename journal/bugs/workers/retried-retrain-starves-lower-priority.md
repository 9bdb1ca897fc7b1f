# A retrain whose record did not fit on the disk starved lower priorities

**Found by** a model that wrote none of the code, testing the admission of concurrent retrains.

**Symptom.** A wide model of higher priority was retried every few seconds, because its round did not fit on the disk. Each retry suspended a narrow model
during its load, so that one never saved a round.

**Cause.** The admission treated each retry, and each return from a delay, as a healthy retrain.

**Fix.** A request counts its delays and restarts since its last saved round, and revokes no request with a lower count. A retrain that never saves a round thus
ends up revoking none, even one that has been delayed itself.

**Failed attempt.** Not counting a retrain from a delay until its next saved round. Load causes short delays, each admitted another retrain for good, and 2 of
100 models beyond memory were published in 130 s.

**Test.** `tests/nodes/coordinator/test_admission.py`.

**Cost.** After a delay, more retrains than the limit can run until the delayed one saves a round.
