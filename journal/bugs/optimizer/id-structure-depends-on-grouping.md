# The structure of an id model's preconditioner depends on how relays group the sums (open)

**Found by** the model that made [each step independent of the grouping](id-step-depends-on-grouping.md), comparing whole retrains.

**Symptom.** Two retrains of the same rows on the same 12 workers took different paths from round 2 or 3 on, by 0.6 of a step at most. Both converged in the same number of rounds.
Their coefficients differed by up to 5e-5 of their norm, and their objectives by up to 1.3e-9. With 25 workers, one pair took 17 and 18 rounds.

**Cause.** Two summaries of the first rounds are not associative. Each key's mean square is rounded at each merge, which breaks ties among the heads: up to 4 differed.
Each id's parent comes from a Boyer-Moore majority vote, whose candidate and surplus depend on the order. Both shape only the preconditioner of later rounds.

**Failed attempts.** Both summed the mean squares in float64, and gave identical bits in every round, with 400,000 rows on 25 workers.

| Merge of the votes | Rounds, with 3% and 40% of the rows outside the nesting | Why it was not kept |
|---|---|---|
| Today's | 17 or 18, and 18 | |
| The largest surplus of any worker | 31, and 19 | A worker's surplus understates the share of a nested id |
| An exact sum for each pair of child and parent | 19, and 19 | Weak links had 4.0 to 4.6 times as many pairs as ids, and each pair needs twice the bytes |

The second would send up to 3.5 GB from each relay at 16 million ids with three weak links for each id (projected), and uploads of that size have
[exhausted the leader's memory](../workers/slow-uploads-are-repeated-as-stalls.md).

**Test.** `test_steps_of_a_whole_retrain_are_independent_of_order_and_grouping` in `tests/ids/test_arrival_order.py` is an expected failure.
