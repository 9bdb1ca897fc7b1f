# After a site was resumed, healthy hours were rejected for a default value (partly open)

**Found by** the scenario `suspend_lost_site` of `make faults FAULT_OPTIONS="--clusters 0 --seed 43"`. It failed in 6 of 10 runs, in 5 of 9 at `5eeca016`, and in 5 of 10 in release 0.5.0, there once for another reason.

**Symptom.** Hours after the resumption were rejected: "column 'x3' has a default value: it is 12.035 in 3% of the rows, unlike in other snapshots".

**Cause.** The first guess, a frequent value in the resumed site, was wrong: 12.035 is the column's maximum, in one cell. The check infers an extreme's share from the
change of the mean, and confirms it by the variance. Both presume that the other cells are distributed as in the last accepted snapshot. The resumed site has a
deviation of 3.2, against about 1 in the others, so it moved both.

The workload repeats six hours, which lie close to the check's limits. The first complete hour was rejected after 3 of the 6 that can end the suspension, and timing
decides which one does. With seed 0, which `tests/faults/test_lost_site.py` uses, it was rejected after none.

**Fix.** A snapshot may have added sites or shards if it has a site that the last accepted one lacks, or if that one had excluded splits. In a first window, the
other snapshots take its role. The extreme of such a snapshot needs further evidence:

| Inferred share | Evidence |
|---|---|
| 7% or more | Some value of the column repeats in the workers' samples, as the default value would |
| Less, which a sample can miss | The opposite extreme is under half as distant. A wider site extends both |

A default value that is the sampled mode counts as before. No format has changed.

**Measured.** The scenario passed in 12 of 12 runs. In 240 generated series a third site with another distribution was added, from six families:

| Hours rejected for a default value | Before | After |
|---|---|---|
| Healthy | 33 | 0 |
| With -999 in 3% of the rows | 214 | 213 |
| In 5% | 239 | 239 |
| In 15% | 240 | 240 |

Every count of `benchmarks.gate_errors --first-seed 93000 --settings 6 --hours 16 --cells 2000000`, `gate_changes --first-seed 93100 --settings 3 --hours 8 --cells 2000000` and
`gate_week --seed 93200 --campaigns 1000 --rows 100000` is unchanged. They add no site, so they show only that other hours keep their verdicts.

**Cost.** In such a snapshot, a default value in under 7% of the rows can pass if the opposite extreme is at least half as distant.

**Open.** A resumed site that has always had a distant constant, such as -99, is rejected until an override. So can be an added site whose values are distant, if the
column has repeated values or the site has under 7% of the rows.

**Failed attempt.** The baseline kept the larger deviation while a recent site was absent. That passed the resumed site with its constant. But it also published an hour of the
suspension with -99 in a sixth of the other sites' rows, and it did not help a new site or one that was down from the start. A fix needs stored moments for each site.

**Tests.** `tests/validation/test_added_sites.py`. The resumed site's constant is an expected failure.
