# Ordinary columns beside timestamps ended unconverged (partly open)

**Found by** a model that wrote none of the code, testing the fix for [a reader's rounding](timestamp-pair-no-convergence.md).

**Symptom.** Two millisecond timestamps beside 24 columns that are often null or 0 ended unconverged after 50 rounds. Scoring changed the
loss by at most 4e-10 in 30 orders, and release 0.3.0 converged in 6 rounds.

**Cause.** The scoring error included the worst case of rounding any one group of columns with frequent values. With many such columns,
each row is alone in its group, so the allowance was the sum of every row's worst case. No step could lower it, but the leader retried.
A refusal also counted as a blocked step, and caused cold restarts.

**Fix.** [The method](../../../docs/method.md#rounding) has the rules. The worst case still decides the first scoring round. After that:

- The workers measure the rounding of every pair of such columns, which replaces the worst case.
- The orders include loops in the published model's column order, so larger groups that those readers form are measured too.
- The retrain ends after 4 large results, unless one was below 1.1e-8. A scoring error no longer causes the restart for blocked steps.

The generated click tables have 10 to 400 columns (timestamps, prices, ids, counts, flags, nulls and categories), 3,000 to 40,000 rows
and terms up to 5e9. Each model was scored in 31 orders, including `Model`, BLAS and pairwise sums, against extended precision.

| Problems | Measured | Before the rounding fix | With it | With this fix |
|---|---|---|---|---|
| 300 tables that guided this fix | Converged | 271 | 207 | 277 |
| | Converged, but over `gap_bound` | 10 | 0 | 0 |
| | 50 rounds | 0 | 37 | 1 |
| 300 new tables | Converged | 272 | Not measured | 271 |
| | Over `gap_bound`, and over 1e-8 | 8, 1 | | 0, 0 |
| 160 with interactions of 1 to 4 discrete columns | Converged | 143 | Not measured | 134 |
| | Over `gap_bound`, and over 1e-8 | 43, 6 | | 0, 0 |

This fix [still refused 11 of the 600 tables](discrete-columns-prevent-convergence.md), and made
[wide retrains slow](pair-round-dominates-wide-retrain.md). The table shows the figures before those were fixed.

**Tests.** In `tests/optimizer/test_scoring_error.py`: `test_many_columns_with_frequent_values_converge_beside_timestamps`,
`test_the_bound_covers_an_interaction_of_fractions_among_many_columns` and `test_retries_of_the_scoring_round_are_limited`.

**Cost.** After the first scoring round, a group of three or more non-integer columns is covered only if a sampled order or a column order
forms it. Such a round adds 32 KiB to a contribution. The optimizer's state gains three optional fields.

| Failed attempt | Result |
|---|---|
| Pairs without the column orders | 1 of the 160 was over `gap_bound` |
| At most 4 large results, without exception | Lasso seed 7 ended unconverged. Its estimate varies from 9e-9 to 1.4e-8, and passes in round 93 |
