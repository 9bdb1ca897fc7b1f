# Evaluation by segment and against a baseline

Each segment's AUC needs its own ranking, and DeLong's variance needs each row's rank under both models.

| Option | Result |
|---|---|
| All scores in memory | Exact, but `evaluate` would lose its bounded memory. Not built |
| A fixed histogram for each segment | Coarse for many segments, and gives no paired variance. Not built |
| Scores in a temporary file | Chosen. A row's rank is its bin among all rows (up to 2^20), and segments are processed in batches of 4M bins |

The variance is the sum of the rows' squared influences, so no resampling is needed. With few clicks, few rows dominate that sum, so the
quantile is Student's, with Satterthwaite's degrees of freedom. `python -m benchmarks.interval_coverage`, 2,000 samples each, about 5% clicks:

```
scenario, rows: share with an interval; coverage of log-loss, normalized entropy, calibration, AUC
similar, 300: 95.8%; 96.6% 94.6% 97.3% 95.0%
similar, 1000: 100.0%; 95.1% 94.3% 96.1% 95.0%
similar, 10000: 100.0%; 94.8% 95.0% 95.8% 95.7%
better, 300: 95.8%; 96.9% 95.2% 94.2% 94.5%
better, 1000: 100.0%; 95.4% 94.7% 94.7% 95.5%
better, 10000: 100.0%; 94.7% 95.5% 95.5% 95.5%
miscalibrated, 300: 95.8%; 96.3% 96.4% 93.6% 95.0%
miscalibrated, 1000: 100.0%; 95.0% 95.0% 94.7% 95.0%
miscalibrated, 10000: 100.0%; 95.5% 95.9% 95.9% 95.7%
tied, 300: 95.8%; 98.3% 95.9% 97.4% 96.8%
tied, 1000: 100.0%; 95.5% 95.0% 95.5% 95.8%
tied, 10000: 100.0%; 95.2% 95.1% 95.5% 94.8%
weighted, 300: 24.2%; 97.9% 94.4% 98.8% 96.3%
weighted, 1000: 98.7%; 98.1% 95.6% 96.9% 95.8%
weighted, 10000: 100.0%; 96.4% 95.9% 96.2% 95.8%
click rates, 300: 100.0%; 96.2% 96.1% 95.6% 97.2%
click rates, 1000: 100.0%; 95.5% 95.5% 96.3% 95.5%
click rates, 10000: 100.0%; 95.7% 95.8% 94.7% 95.5%
```
