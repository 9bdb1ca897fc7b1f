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
