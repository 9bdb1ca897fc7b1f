# Labels that arrive late

`_SUCCESS` was taken to mean that an hour's rows are complete and that its labels are final. For conversions these are days apart.
The gate was right to reject such an hour. Worse, a model whose first hour is as incomplete is published with too low a rate.

| Option | Result |
|---|---|
| Excuse a young hour's click rate | It would publish the bias. Not built |
| An offset of the logarithm of the share that has arrived | Right only for rare conversions whose delay is known for each row. Not built |
| `snapshot_lag_seconds` or the schedule's `marker` | A request and `train` bypass both. A lag also assumes that the attribution job is never late |
| **`label_marker`, a setting of the model** | The pipeline declares the fact, and every path requires it. The rows are one attribution window old |

`tests/validation/test_late_labels.py` runs the manual's configuration, with delays that depend on a feature.
