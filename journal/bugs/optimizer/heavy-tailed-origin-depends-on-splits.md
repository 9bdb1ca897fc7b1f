# The origin of a heavy-tailed column can depend on the splits (open)

- **Found by:** the model that [made the origin follow a constant](added-constant-changes-heavy-tailed-origin.md), testing that fix.
- **Symptom:** With 2% of the cells far away, four parts instead of one gave another origin in 5 of 1,000 samples. In three of those, probabilities differed by
  0.004 to 0.009 with `--l2 0.01`, and by at most 1.3e-5 with the default. Each model is the optimum for the origin that it states. Ten other distributions, such as
  normal, log-normal, Cauchy and Pareto, had no such sample among 300 each.
- **Cause:** Merged ranks are inexact, and a quantile lay within that error of a boundary of the grid.
- **Test:** `test_origin_of_a_heavy_tailed_column_does_not_depend_on_its_division` in `tests/model/test_origins.py` is an expected failure.

| Alternative | Outcome |
|---|---|
| A histogram, which merges exactly | Built. Its origin depended on an added constant in every such sample |
| Rounding the rank 1/2 | Built. The splits decided between the two values of a balanced flag with outliers, so the rank is 0.47 |
| An exact median from one pass | Impossible with a bounded profile. A second split can make any cell of the first one the median, so the first profile must hold every cell |
| An exact median from further passes | Not built. Each change of the origin would read the whole window at least once more, and a late file would change the ranks between the passes |
| An objective that ignores the origin | Not built. It needs an unpenalized indicator, which has no finite optimum if no row with a missing cell is a click |
