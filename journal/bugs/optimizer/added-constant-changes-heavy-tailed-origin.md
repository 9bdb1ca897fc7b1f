# A constant that was added to a heavy-tailed column with nulls changed the predictions

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** With 2% of the cells near 500 and `--l2 0.01`, adding 1,000 changed probabilities by 0.0016, and by 0.026 in another sample. With the default `l2`, it was 5e-7.
- **Cause:** The histogram that [replaced a distant mean](distinct-outliers-move-the-origin.md) had bins and samples that depended on the constant.
- **Fix:** Order statistics replace the histogram. They only compare cells, so they move exactly with a constant. Their ranks are inexact after a merge, so the origin is
  rounded to a grid through one of the sketch's extreme values, whose step is a power of 4 near the width between the outer quantiles. The first difference is now 1e-15.
- **Test:** `test_origin_of_a_heavy_tailed_column_moves_with_a_constant` and `test_origin_of_a_divided_heavy_tailed_column_is_central_and_moves_with_a_constant`
  in `tests/model/test_origins.py`.
- **Cost:** [The origin can depend on the splits](heavy-tailed-origin-depends-on-splits.md), in under 1% of such columns.

The samples of 20,000 cells, of 300, whose origin did not follow the constants 1,000 and 1,000,000.1:

| Summary | Normal | Log-normal, σ = 1 | σ = 3 | 2% near 500 | 30% near 5,000 |
|---|---|---|---|---|---|
| Histogram | 0 | 47 | 299 | 300 | 300 |
| Order statistics | 0 | 0 | 0 | 0 | 0 |

Two earlier attempts kept the histogram. Always taking its median broke normal columns, in 20 of 20 samples. Keeping the mean within 32 widths instead of 2
moved the error to heavier tails, and accepted an origin over 100 standard deviations from the clean cells.
