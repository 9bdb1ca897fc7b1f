# Fifteen workers with stale mounts outvoted any larger pool

Found by a model that wrote none of the code, testing [the fix for eight such workers](objectors-outvote-grown-pool.md). It was a regression.

**Symptom.** With 15 or more stale workers, no window with their snapshot was published, however many workers with current mounts joined.

**Cause.** Every earlier objector was asked, but only 15 other workers, so the votes were no sample of the pool.

**Fix.** The 15 decide only if they confirm each marker unanimously. Otherwise, or while an objection stands, every worker is asked, in the same check. Before it refuses, a check
waits the whole timeout for the remaining votes, because a stale mount can answer first. An objection still ends only with its worker's answer or departure.

**Tests.** `test_majority_of_the_whole_pool_decides_on_an_objection` and `test_objectors_that_answer_first_do_not_outvote_a_slower_majority` in `tests/nodes/coordinator/test_marker_check.py`.

**Cost.** While any sampled worker objects, each check takes a second round trip and one query for each worker (not measured).
