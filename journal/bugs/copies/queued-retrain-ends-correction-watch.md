# A cancelled request ended the watch for an earlier snapshot's correction

Found by a model that wrote none of the code, and reproduced with a real worker.

**Symptom.** A snapshot's marker was withdrawn just before its publication. Another retrain of the model was queued during the rewrite, and then cancelled.
No follow-up trained the finished files. A pause and its end had the same effect.

**Cause.** The watch stops while a follow-up is not allowed, and then recorded the attempt as checked.

**Fix.** An interrupted watch starts again once a follow-up is allowed.

**Tests.** `test_watch_resumes_after_a_later_retrain_is_cancelled` in `tests/nodes/coordinator/test_correction_watch.py`.
