# A repetition under another id undid a revert once its record was gone

A model that wrote none of the code found that a window's verdicts, retention and ages change a retrain's id, so that repeating
its request replaced a revert. A review of the first fix found four cases that it missed: the record has expired or a restore
has dropped it; an older snapshot arrives late; the schedule's names wrap around; and the retrain was cancelled.

**Cause.** The first fix searched only the queue's records, and only for published retrains. It also counted a late snapshot as a correction.

**Fix.** A request repeats a retrain if the request id and the newest snapshot's files are equal, and no older snapshot that both
have listed differs. The same rule finds a cancelled retrain. A retrain's last version stores these keys, and while an operator's
choice is in service, a new id is compared with the earlier publications in the version log. For a version of release 0.3.0, the id is
computed again from its own window. If a snapshot of that window is gone too, a request with the model's settings is refused, and
the error names `--allow-older`.

**Test.** `tests/nodes/coordinator/test_repeated_requests.py`. The restore of a history of release 0.3.0 was checked by hand only.

**Cost.** An outcome in the version log has one key for each snapshot of its window. The search has since been
[extended to every publication](repeated-request-undoes-revert-after-expiry.md).
