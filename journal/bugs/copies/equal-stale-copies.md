# Two equal stale copies were trained on

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: the root was corrected before the
first submission, both holders had the earlier files, and the model converged with a gap of 0.66.

**Cause.** Copies that agreed were compared with the root only if that leader had seen the root's file change.

**Fix.** The root's file is the authority whenever the leader lists it and no manifest has a hash. A copy is unused until it
equals that.

**Test.** `test_stale_copy_delays_the_retrain_until_it_is_repaired[equal_copies]` in `tests/nodes/coordinator/test_authority.py`.

**Cost.** That of [the verification](../../decisions/copies.md#cost). Above 32 GiB, copies need a manifest.
