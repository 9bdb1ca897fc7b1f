# After a site was resumed, healthy hours were rejected for a default value (partly open)

**Found by** the scenario `suspend_lost_site` of `make faults FAULT_OPTIONS="--clusters 0 --seed 43"`. It failed in 6 of 10 runs, in 5 of 9 at `5eeca016`, and in 5 of 10 in release 0.5.0, there once for another reason.

**Symptom.** Hours after the resumption were rejected: "column 'x3' has a default value: it is 12.035 in 3% of the rows, unlike in other snapshots".

**Cause.** The first guess, a frequent value in the resumed site, was wrong: 12.035 is the column's maximum, in one cell. The check infers an extreme's share from the
change of the mean, and confirms it by the variance. Both presume that the other cells are distributed as in the last accepted snapshot. The resumed site has a
deviation of 3.2, against about 1 in the others, so it moved both.

The workload repeats six hours, which lie close to the check's limits. The first complete hour was rejected after 3 of the 6 that can end the suspension, and timing
decides which one does. With seed 0, which `tests/faults/test_lost_site.py` uses, it was rejected after none.

**First failed attempt.** If a snapshot had a site that the last accepted one lacked, or that one was partial, an extreme needed further evidence: a repeated value in the workers' samples or,
below 7% of the rows, an opposite extreme under half as distant. The scenario then passed in 12 of 12 runs. In 240 generated series that added a site, rejected healthy hours fell from 33 to 0,
and rejected default values from 693 to 692 of 720. But a model that wrote none of the code had -99 in 4 to 6% of a log-normal column published after a partial model, because the column's own maximum
was the opposite extreme. The log-loss rose by 8.5 to 8.9%. A wrong publication is worse than a rejection, so the change was undone.

**Second failed attempt.** The baseline kept the larger deviation while a recent site was absent. That passed a resumed site that has always had a constant of -99. But it also published an hour of the
suspension with -99 in a sixth of the other sites' rows, and it did not help a new site or one that was down from the start.

**What a fix needs.** The number of cells at each extreme, or moments for each site. Both change what workers send.

**Tests.** `tests/validation/test_added_sites.py` has expected failures for the healthy hours, and tests for the default values that the attempts published.

**Later change.** [This decision](../../decisions/gate-accepted-ranges.md) supersedes what is called open above.
