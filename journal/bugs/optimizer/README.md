# Bugs: the optimizer

- [A constant that was added to a heavy-tailed column with nulls changed the predictions](added-constant-changes-heavy-tailed-origin.md)
- [A backup in the scoring round copied every row](backup-in-scoring-round-copies-every-row.md)
- [Forced `determinantal` does not converge on unlike shards (open)](determinantal-on-unlike-shards.md)
- [Huge margin terms, sentinels or cancelling columns end unconverged (open)](difficult-data-ends-unconverged.md)
- [Columns with a few fractional values beside timestamps ended unconverged](discrete-columns-prevent-convergence.md)
- [Many distinct outliers moved a column's origin](distinct-outliers-move-the-origin.md)
- [One extreme cell made its column underflow, and the model claimed convergence](extreme-cell-underflows-its-column.md)
- [Timestamps in a sparse vector leave an id model unconverged (open)](extreme-values-leave-id-model-unconverged.md)
- [The origin of a heavy-tailed column can depend on the splits (open)](heavy-tailed-origin-depends-on-splits.md)
- [At 2 billion rows, a cold id retrain took 40 rounds (open)](id-model-needs-40-rounds-at-full-size.md)
- [An id model's step depended on how relays grouped the sums](id-step-depends-on-grouping.md)
- [The structure of an id model's preconditioner depends on how relays group the sums (open)](id-structure-depends-on-grouping.md)
- [The manual did not say what standard errors mean with `l1`](lasso-standard-errors.md)
- [A lasso on a price in micros never converged](lasso-with-large-column-never-converges.md)
- [Shards that arrived one after another used up `max_rounds`](late-shards-exhaust-max-rounds.md)
- [A late split without selected rows raised ZeroDivisionError](late-split-without-weight-raises.md)
- [Nearly duplicate indicators had standard errors 1,000 times too small](near-duplicate-indicators-understate-standard-errors.md)
- [A few nulls in a timestamp column remove its slope](null-in-timestamp-column-stops-publication.md)
- [The scoring round that measures pairs of columns took most of a wide retrain](pair-round-dominates-wide-retrain.md)
- [Scoring retries returned to one point until `max_rounds`](quantized-retries-repeat-one-point.md)
- [A category with a click rate below 1e-6 had no standard error](rare-clicks-give-null-standard-error.md)
- [Offsets that saturate every row left an id model unconverged](saturating-offsets-stop-id-steps.md)
- [The scoring round took most of a wide retrain](scoring-round-dominates-wide-retrain.md)
- [Shares between 0 and 1 beside timestamps ended unconverged](shares-with-maximum-one-are-not-shifted.md)
- [`standardize` changed the meaning of a category's standard error](standardize-changes-category-standard-errors.md)
- [A reader's rounding of large terms (partly open)](timestamp-pair-no-convergence.md)
- [Unselected rows set a column's shift and unit](unselected-rows-set-shift-and-unit.md)
- [One cell of 0 stopped publication](zero-in-positive-column-stops-publication.md)
- [Ordinary columns beside timestamps ended unconverged (partly open)](zero-inflated-columns-prevent-convergence.md)
