# A verdict belongs to a snapshot

Partly superseded: the baseline is now [stored in each version's entry](gate-inputs-in-entries.md), and a first window's [tie is rejected](gate-contradictions.md).

## The problem

Release 0.2.0 judged a retrain: its newest hour's click rate and its whole window's entropy, against the last published
hour. Late and rewritten hours were never judged, and a window of 3 diluted an hour of unrelated labels. A bad older hour
got the healthy newest one refused. One hour with twice the click rate got every later hour rejected. A refusal was keyed
by all settings and the manifest, so a change of either let the hour back in.

## Where verdicts are stored

Acceptances are in the published checkpoint, with the baseline. Rejections are in etcd. Only an acceptance lets rows in, so
a lost rejection costs one restart and nothing else. That allows a hard limit of 1,200 for all models (under 300 KB with
incompressible causes), and it is why 0.2.0's refusals are simply dropped: those hours have no acceptance.

A rejected retrain's checkpoint already accepts its newest snapshot. An override publishes that checkpoint, so it needs no
logic of its own.

## What workers send

- Column sums travel with the moments, which the optimizer already collects once for each split, absent or not. A window
  of one needs none. For 2.5M rows of 400 features they take 6.5 ms of CPU and 12.8 KB, once. They are float32 with a
  separate exponent: in float64, 1,000 snapshots of 4,096 features would exceed the message limit.
- Margin histograms come in every round, since any may be the last. The first version sampled 65,536 rows in each worker,
  which took 8.3 ms a round. Sharing one sample among 800 workers takes 1.1 ms, and 1.1 KB.
- They are taken at the round's base, and not at its candidates. A split that misses a candidate's round still reports
  later, and every base since the optimum's round is within a step of it.
- Round records omit these sums. A first window of 24 hours on 800 workers would add 245 MB (computed, not run).

## Information

The candidate's plain loss on one snapshot would blame a healthy hour for its neighbours: 11 hours of unrelated labels
shrink the coefficients about 12 times. The entropy is therefore taken after an isotonic recalibration, which depends on
the ranking alone, and for the better of the candidate and the model in service. A fall that the model in service expects
from its own margins, as when a campaign stops, is excused.

## Units

The standard deviation alone fails on heavy tails and sparse columns, and the magnitude alone on counters that are reset.
A change of units moves both. The magnitude is the geometric mean of a sample of nonzero cells. It misses a change in a
few files only, so the largest magnitude counts too, if enough rows are near it.

When the newest snapshot has other units, the retrain restarts without the older ones and is rejected afterwards. Rejecting
at once would be cheaper, but an override would then publish a model of mixed units.

## The window gets shorter

Replacing each unfit snapshot by the next older one needs a load, and another restart whenever that one is unfit too. After
a change of units, all are. A snapshot that a window finds unfit therefore keeps its position, and the restart reads
nothing. One whose own retrain was rejected is known beforehand, and is replaced as in 0.2.0. A damaged snapshot waits for
the other older ones to load: the test allows 3 restarts for 20 truncated hours.

## A column that older hours lack

A window of 12 hours, of which only the newest has the column `q` (true coefficient 0.5), correlated 0.6 with `x` (0.6).
Means of 6 seeds, on 400,000 new rows. The excess is that of the log-loss over a model that has `q` in every hour.

| Rule | Excess, 3,000 rows an hour | Excess, 50,000 | Calibration, 50,000 | `x` | `q` |
|---|---|---|---|---|---|
| Fill with 0, as 0.2.0 | 1.99% | 1.91% | 1.075 | 0.88 | 0.04 |
| Fill with the mean | 0.98% | 0.88% | 1.098 | 0.87 | 0.25 |
| Add an indicator | 0.76% | 0.59% | 0.983 | 0.87 | 0.34 |
| Drop the column until every hour has it | 2.11% | 2.11% | 1.001 | 0.88 | - |
| Skip the older hours (chosen) | 0.88% | 0.06% | 0.983 | 0.60 | 0.48 |

Only skipping gives unbiased coefficients. The indicator wins slightly on small hours, and `--missing indicator` selects it.

## Ordinary traffic

Each run is a week of 168 hours, with a window of 1 or 24, through the real worker step, optimizer and judge in one process.
Every generator that was meant as a final check found a fault, after which it ran again with new seeds.

| Generator | Retrains | Rejected or skipped | Change |
|---|---|---|---|
| `tests/validation/ordinary_traffic.py` | 3,268 | 4: small sites after a long sale | A level extends the range from 1.5 deviations, not 3 |
| Random markets: 1 to 5 sites, currencies, Cauchy and Zipf columns, weights, hours of 0.15 and 8 times the volume | 1,970 | 7 by the loss check; 1 small site; 2 for a daily sum at midnight | The volume is compared with the smallest recent one; sites need stronger evidence; the deviation must change 45 times, not 5 |
| Random markets with new seeds, and `detnewton generate` with uneven sites | 3,268 | 2 by the loss check; 3 for the entropy of small hours | The interval's upper end must be below the limit, not only the estimate |
| The same two, final code; 18 new seeds and the 2 that failed | 3,222 | No verdict; 3 by the loss check | |
| Hours cut or resampled from a9a and the Open Bandit sample | 1,648 | None; 3 windows had no click at all | |

The last three rejections are of models, with a window of 1. They had 7 to 28 times fewer clicks than any recent one, and an
expected log-loss 10 to 42% above that of the model in service. That check stays. One more retrain did not converge, on a
column of milliseconds.

## What still passes

One defect in the newest hour of a window of 12, in 12 random markets of about 20,000 rows an hour:

| Defect | Rejected |
|---|---|
| 90% of the clicks lost | 12 |
| A price times 100 or 1,000; milliseconds to seconds; a Cauchy column times 1e6 | 12 each |
| A Cauchy column times 1,000 | 9 |
| Half of the clicks lost | 6 |
| Unrelated labels | 6 |

These markets include weak features and hours of about 150 clicks. The misses were not examined one by one.
