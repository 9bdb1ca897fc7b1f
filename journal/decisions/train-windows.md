# Unfit hours in `train`, and units from labels

[The check of other inputs](../measurements/other-inputs-check.md) left two wrong models under default settings. The first is fixed.

## `train --window` did not check labels

`train` set `gate = false`, so an older hour with inverted, zeroed or shuffled labels entered its model. It now enables the
gate for windows above 1, and writes a rejected model too, with a warning. `--state-directory` keeps verdicts between runs,
which left three options. I built only the last.

| Option | Consequence |
|---|---|
| Leave a rejected retrain rejected | After a real change of traffic, the baseline never follows, and all later hours are skipped |
| Override it | An unfit hour that was once named enters all later windows |
| Judge each window as a model's first (`snapshots.independent_windows`) | The verdicts depend on the files alone. Each run, and each candidate of a sweep, repeats the restart |

A first window's median breaks ties toward the higher click rate. Of two hours, an inflated older one is then the baseline,
and a cluster rejects the retrain. `train` cannot, so the named snapshot breaks the tie, unless it has one label only.
My first version judged the named snapshot by that median too. In a window of 2, that compares it with itself, so no warning
could appear. Only the older ones use it now.

On `tests/validation/ordinary_traffic.py`, with seeds 101 and 102 and 10,000 rows an hour, 714 independent windows had no skipped
snapshot and no warning: 334 of 2 hours, 330 of 4, and 50 of 24.

**Not fixed.** Inverting an hour whose click rate is above 20% multiplies that rate by less than 4. In a window of 2, the
two hours' coefficients then cancel, and the entropy identifies neither. `train` writes that model and warns. In a window of 3,
the hour is skipped.

## A column times 10

The hypothesis was that the other hours' model still predicts an hour with a real shift, and not one with other units.
Workers send each snapshot's column moments, and its loss under the candidate and under the model in service. They send no
gradient for a snapshot, and a first window has no model of the other hours. `experiments/units_from_labels.py` gives three
tests more than that: the exact optimum of the window's other hours, and every row.

- *Loss*: that model's log-loss exceeds that of the hour's own click rate by 3 standard errors.
- *Scale and loss*: in addition, a column's deviation is 5 times outside the other hours' range.
- *Rescaling*: dividing such columns by that ratio lowers the loss by 3 standard errors. It needs another pass over the rows,
  and stands in for a test of the gradient.

Rejected hours, for 2 seeds of 168 hours with 10,000 rows, summed over windows of 4 and 24. In the three new generators, a
column is really 10 times larger in every 30th hour, and the click probability is a fixed function of the features.

| Traffic | Expected | Loss | Scale and loss | Rescaling |
|---|---|---|---|---|
| Existing ordinary traffic, `relevance` times 10 | 620 | 620 | 620 | 620 |
| The same, times 0.1 | 620 | 5 | 5 | 613 |
| The same, unchanged (620 hours) | 0 | 2 | 1 | 4 |
| A discount with a linear effect (20 shifted hours) | 0 | 0 | 0 | 0 |
| A bid with a logarithmic effect (20 shifted hours) | 0 | 20 | 20 | 20 |
| A popularity with a saturating effect (20 shifted hours) | 0 | 20 | 20 | 20 |

The hypothesis holds only if the margin is linear in the column. With a logarithmic effect, a real factor of 10 divides the
hour's best coefficient by 10, exactly as a change of units does. Only the intercept differs, and a sale moves that too.
A stricter threshold therefore cannot separate the two. Every test also rejects some existing ordinary traffic, so nothing
was changed, and docs/training.md states the limit.

Not tried: such a real hour probably harms the window's linear model too. Publishing it, and skipping it once later hours
have returned to the old scale, would reject no retrain. It would need a verdict that can be revoked.
