# A lasso on a price in micros never converged

**Found by** a model that wrote none of the code, testing hourly retrains.

**Symptom.** With `--l1 1e-4` and a column of about 200,000, every hour reached the optimum and ended unconverged.

**Cause.** The bound needs a slope within `±l1` for each coefficient. It treated a coefficient as 0 if `l1 * |w|` was below an
absolute 3e-10, and fitted its slope with an absolute ridge that pulled it to 0. For a large column the ridge won, and the bound was
charged all of `l1 * |w|`, which exceeded 1e-8 of an objective of 0.017.

**Fix.** `optimizer/accuracy/l1_slopes.py` minimizes the bound itself over all slopes, by an active-set method that starts from
`l1 * sign(w)`. No coefficient is classified by size, and the ridge is relative to the tolerance. Any slopes give a valid bound,
so the proof is unchanged.

**Failed attempt.** Clipping all slopes outside their range at once, and fitting the rest again, fixed the price. But of 229
difficult retrains (`benchmarks.differential --count 108 --l1 1e-3`), 42 were unconverged instead of 28: along a dependent direction,
only the first slope to reach its limit belongs there. With the active set, 27 were.

**Test.** `test_the_lasso_converges_whatever_the_unit_of_a_column` in `tests/optimizer/test_penalties.py`.

**Cost.** Near the optimum, a few QR factorizations instead of one; far from it, none. Not measured separately.
