# The gate rejected healthy id models, and published null id columns

## The parameter count

With default settings, the second model of 40,000 Criteo rows was rejected as having 37,327 effective parameters. The first guess was
that the optimism formula assumes few parameters. It was wrong. The count was `Σ (1 - λ / pivot)`, read from the stored inverse pivots,
which include the preconditioner's weight 0.7. So every id counted at least 0.3. Without the weight the count is 2,193.
A test now compares it with the trace of the explicit hat matrix.

That model was then published, but with an expected increase of 0.85% of the allowed 1%, where test rows showed none. The pivots ignore
correlations between unlinked ids. On Criteo rows with 39 fields:

| Rows | `λ` × rows | Count | Trace (3 random probes) | Measured optimism × rows |
|---|---|---|---|---|
| 3,000 | 30 | 331 | 284 | 267 |
| 12,000 | 30 | 907 | 767 | 733 |
| 50,000 | 300 | 497 | 439 | 423 |
| 50,000 | 30 | 2,590 | 2,167 | 2,119 |
| 50,000 | 3 | 11,579 | 8,484 | 8,413 |

| Option | Result |
|---|---|
| The Hessian's diagonal | Worse: 2,770 for 2,167 |
| The exact trace of the heads | Removes 83 of those 603. The excess is in the rare ids |
| Random probes | Unbiased, but each is a linear solve of many rounds. Not built |
| The largest single field as a lower bound | Valid, but with 39 fields it would excuse most of the optimism, and so underfitted models. Not built |
| **The lower bound on the loss excuses a third of the ids' optimism** | Covers the measured 15% to 27%. The prediction from the two optimisms, which rejects overfitting, is unchanged |

The third is empirical. A list of 8 ids that always occur together passes, and one of 40 is still rejected (an `xfail` test).

## Default values

The check read only dense features, so an hour whose `site` was null was published with a 15% higher loss. The first round's key counts
cover the whole window, and cannot name a snapshot. So in each round that can converge, a worker samples 2,048 rows of each unjudged
snapshot in a batch, and returns each field's mode and the moments of its margin term: 28 bytes a field. The rule for categorical columns
judges them, with its exception for a column such as the hour of the day.

The first version valued a field by its term's variance alone, and published a constant `ad` that cost 2%. The loss's gradient is not 0
at a penalized optimum, so the worth now includes the first-order part, twice the field's penalty.

## A list in only some files

The scalar files' sampled keys gave such a field a link, and the workers with lists failed an assertion. It now gets no link.

## Shuffled ids

The checks saw only a field's values, which a shuffle keeps. Workers now sum, on a sample, the labels' slope on each field's term in
both models. A field fails if the slope in the model in service is below 1/2 and the candidate has lost its gain too.
The first version capped the harm at what the model in service expected of the field. That model is shrunken, so the cap published a model that was 2.0% worse.

| Shuffled | True increase | Verdict |
|---|---|---|
| 26 Criteo fields, 40,000 rows | 7.7% | Rejected |
| One of them | 0.2% | Passes |
| 4 synthetic fields | 2.0% | Rejected |
| One of them, nested in another | 0.6% | Passes |
| A list of 40 | 7.5% | Rejected |

Any loss of gain counted at first. Renumbered ids were then rejected in a window of one that followed a window of three, whose
larger sample had gained 1.2% more. The candidate must now have lost three quarters of the gain, as a slope of 1/2 implies.

Renumbered ids pass a window of one or two. In a longer one the older rows cancel the candidate's gain, and they are [rejected](../bugs/validation/renumbered-ids-count-as-shuffled.md) (open).

## Ids that occur together

A group of `k` equal columns is one id with the penalty `λ / k`. Their coefficients are equal, so the variance of the sum of a row's signs
measures `k`. The count now uses it, and the list of 40 passes. One `k` serves a whole field, so independent ids in the same list are undercounted.

## Small hours (open)

The prediction assumed that a model's excess loss is half of its optimism. An id that is shrunken or absent adds loss without being a parameter.
The measured increase now counts, up to the models' Jeffreys divergence times the missing share of the clicks. Subtracting the optimisms
from that limit understated more. It [remains inaccurate](../bugs/validation/small-hour-of-id-model-passes.md):

| A twentieth of the rows, two runs | Expected | True |
|---|---|---|
| Criteo | 3.2%, 3.8% | 5.5%, 5.0% |
| Synthetic, weak effects | 0.3%, 0.2% | 1.4%, 1.4% |
| Lists of 40 | 8.7%, 8.8% | 2.3%, 2.5% |
