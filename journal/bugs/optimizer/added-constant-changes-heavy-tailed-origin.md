# A constant that is added to a heavy-tailed column with nulls changes the predictions (open)

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** With 2% of the cells near 500 and `--l2 0.01`, adding 1,000 changed probabilities by 0.0016, and by 0.026 in another sample. With the default `l2`, it was 5e-7.
- **Cause:** [The histogram](distinct-outliers-move-the-origin.md) that replaces a distant mean has bins and samples that depend on the constant.
- **Test:** `test_origin_of_a_heavy_tailed_column_moves_with_a_constant` in `tests/model/test_origins.py` is an expected failure.

Two attempts failed. Each cell has the seeds, of 20, whose origin did not move with the constants 1,000 and 1e6, and the largest error, for 20,000 values.

| Rule | Normal | Log-normal, σ = 3 | 2% near 500 | 2% near 5,000 |
|---|---|---|---|---|
| Current | 0 | 20, 93 | 20, 10 | 20, 2.1 |
| Always the histogram's median | 20, 0.23 | 20, 43 | 20, 1.4 | 20, 2.1 |
| Keep the mean within 32 widths instead of 2 | 0 | 0 | 0 | 20, 120 |

The second breaks ordinary columns. The third moves the error to heavier tails and enlarges it, and accepts an origin over 100 standard deviations from the clean cells.
The histogram stays, because without it ten outliers cost a column its whole slope. An exact median would fix both. It needs further passes over the data, and was not built.
