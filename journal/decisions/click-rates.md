# Click rates as labels

Aggregated exports have one row for many impressions. Their log-loss equals that of a click and a non-click which share the row's weight, and that
is the definition everywhere: in the kernels, histograms, squared weights and summaries. So every bound that holds for weighted binary rows
holds, and `tests/datasets/test_click_rates.py` checks against the solver and scikit-learn on such expanded rows.

| Option | Verdict |
|---|---|
| Expand the rows while loading | Twice the memory, and row counts that contradict footers and manifests |
| float32 labels | Convergence would be verified on other values than the files' |
| float64 labels always | 7 more bytes for each binary row |
| float64 only in a block that has a rate | Chosen. Two kernels get a second signature |

A fraction needs `weight`. Without one it is more likely a score column that was named by mistake.

`train` on 1.6 million rows of 100 features, 3 shared cores, alternating: 1.24, 1.31 and 1.25 s before, and 1.24, 1.36 and 1.35 s after the change.
The same features with rates and weights took 1.43 to 1.52 s.

## The gate's noise

The gate first took each half of a row for one weighted observation. That [rejected healthy hours](../bugs/validation/aggregated-click-rates-are-rejected.md)
and published shuffled ones, so it now counts impressions. A row with rate 0 cannot be told from a binary row with an importance weight, but the other rows of its snapshot can.
