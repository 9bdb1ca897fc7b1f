# The default `id_l2` depended on the division into files

A model that wrote none of the code found it, testing [an estimate of the factor of multiplied counts](fractional-factor-lowers-default-id-l2.md). The counts were a sample's times 37.3.
Moving 3 of 6,000 rows, with the rates 0 and 1/2, to a second file lowered `id_l2` 37-fold, and changed probabilities by up to 0.56. No release had the estimate.

**Cause.** A block without a row that showed a factor reported the factor 1, and the snapshot took the lowest one.

**Fix.** The estimate is removed, with its field of a split's summary. Reporting "unknown" instead would have made [the effect of one row](one-row-raises-default-id-l2.md) reach snapshots of any size.

**Test.** `test_default_id_l2_is_independent_of_the_division_into_files` in `tests/validation/test_aggregated_rows.py`.

**Cost.** Multiplied counts need an explicit `id_l2` again.
