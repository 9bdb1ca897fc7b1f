# The release gate after the fixes, against release 0.5.0

A model that wrote none of the fixes ran the gate's three studies at 7f243d2 and at release 0.5.0 (3fc2f09), each with its own source and benchmarks.
No rule was tuned on these seeds. The runs shared 4 cores of a busy Xeon with tests, so their times are not reported.

**Every count is the same in both, for each seed.** So each table is that of both. A cell counts the published models, of all whose true log-loss changed by that much.

## Numeric columns

`python -m benchmarks.gate_errors --first-seed 81000 --settings 16 --hours 24 --cells 3000000`, 560 retrains. The largest hour has a tenth of the default's cells.

| Traffic | Up to +1% | +1 to 5% | Over 5% |
|---|---|---|---|
| After a large hour | 79 of 80 | 1 of 23 | 0 of 89 |
| Ordinary, 10 or more clicks for each feature | 138 of 138 | none | none |
| Ordinary, 3 to 10 | 13 of 13 | 6 of 6 | 3 of 4 |
| Ordinary, under 3 | 21 of 106 | 6 of 13 | 3 of 88 |

## Categories and changed columns

`python -m benchmarks.gate_changes --settings 6 --hours 12 --cells 4000000`, with `--first-seed` 81100 and 81106: 312 retrains on a local cluster.

| Traffic | Up to +1% | +1 to 5% | Over 5% |
|---|---|---|---|
| Changed columns, categories or offsets | 66 of 69 | 11 of 33 | 0 of 54 |
| Categories after a large hour | 0 of 1 | 0 of 2 | 0 of 9 |
| Ordinary, 10 or more clicks for each feature | 12 of 12 | none | none |
| Ordinary, 3 to 10 | 41 of 41 | 6 of 6 | 1 of 1 |
| Ordinary, under 3 | 39 of 52 | 14 of 17 | 1 of 15 |

## A week of healthy traffic

`python -m benchmarks.gate_week`. Each run ends with an hour in which a country has lost its clicks, which must be rejected.

| Options | Wrong verdicts |
|---|---|
| `--campaigns 1000 --rows 100000 --seed 81200` | 0 of 169 |
| The same with `--seed 81201` | 0 of 169 |
| `--cluster --campaigns 100 --rows 40000 --intercept -2 --window 3 --hours 48 --seed 81202` | 0 of 49 |

## Errors of both

- 8 models that were over 5% worse were published. All had [under 10 clicks for each feature](../bugs/validation/small-hours-differ-by-chance.md).
- Under 3 clicks for each feature, 98 of the 158 models that were at most 1% worse were rejected. With seed 81107 the first model stayed in service for all 12 hours,
  although each rejected one had 54% to 95% less loss. The reason was that the rows were too few to compare them.
- With seed 81111, an added offset that lowered the loss by 5.5% was rejected, and so was a renamed offset that did not change it.

**Not measured.** Id models, snapshots on the workers' disks, and the studies' default sizes.
