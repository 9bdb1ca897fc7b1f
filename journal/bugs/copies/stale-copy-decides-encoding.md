# A rejected copy decided the categories

A model that wrote none of the code found it, testing retrains. The model had the upper-case categories of a stale disk, and
every corrected row fell into `other`.

**Cause.** Profiles were collected before the verdicts, and a new verdict replaced the table but kept the encoding.

**Fix.** Only verified copies are profiled, and a profile checks its file's identity before and after the read. If an
authority changes later, the retrain starts from its beginning. Feature names count only if a verified file has them.

**Test.** `test_categories_of_a_stale_copy_do_not_reach_the_encoding` in `tests/nodes/coordinator/test_authority.py`, and the
`profile` cases in `tests/nodes/worker/test_verification.py`.

**Cost.** That of [the verification](../../decisions/copies.md#cost). A changed authority repeats the rounds so far.
