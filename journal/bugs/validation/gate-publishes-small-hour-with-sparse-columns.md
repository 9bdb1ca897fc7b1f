# The gate published a small hour with sparse, heavy-tailed columns

A model that wrote none of the code found it while testing the release gate and the order of retrains. With 28 amounts
that are nonzero in 1% of the rows, five of five hours of 12,000 rows replaced a model of 400,000 rows. They were 4 to
18% worse on new rows.

**Cause.** A few rows determine each such coefficient, and the model extrapolates it to large cells. The optimism gave
all rows one leverage.

**Fix.** Workers also sum the KL divergence between the candidate and the model in service, in both directions. The two
are equal while the margins differ little. Without drift, their difference is the cost of confident predictions that no
training label contradicts, and the gate adds it to the expected loss. It is discounted by evidence of drift, and as the
candidate's optimism approaches that of the model in service.

Each row's own leverage was considered and not built. If no large cell has a click, leaving out one row hardly moves the
coefficient, so the leave-one-out loss misses the cost too.

**Test.** `tests/validation/test_sparse_columns.py`.

**Cost.** Two more numbers for each candidate in a contribution and a checkpoint. The time is not measured. On five
other sparse designs, with small hours after a large one, the gate published 12 of 17 models that were over 5% worse,
and now none. Of those 1 to 5% worse it published 15 of 20, and now 8. It still publishes all 23 others. These designs
also guided the discounts.

**Failed attempts.** Without the discount for equal volumes, one of 168 ordinary hours with a Pareto-distributed column
was rejected. Limiting each row's divergence did not prevent that. So a model that is worse by chance than one of equal
volume is still published.
