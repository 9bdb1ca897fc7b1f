# Commands refused a cross of a column named `label` that was not the label

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** `sweep --snapshot NAME --cross label:country` failed with "must not use the label" on a cluster whose label is `click`. So did `retrain` and `backtest`.

**Cause.** They validated their options together with the default settings, whose label is `label`.

**Fix.** `validate_request_options` assumes no label unless `--label` is given. The cluster validates the complete settings, and still refuses a cross of its label.

**Cost.** None.

**Tests.** `tests/cli/test_request_options.py`.
