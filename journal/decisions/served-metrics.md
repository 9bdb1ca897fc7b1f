# The metrics of the model in service

The gate's report scored the model in service on a sample of the whole window, or on its held-out rows. In a window, most of those
were its own training rows, so the figures could not show drift.

| Option | Result |
|---|---|
| Report the verdicts' sums of the newest snapshot | Free, but a sample with 64 bins and no held-out rows. Not built |
| **Sum every row of the newest snapshot, once for each slice** | The loss is the gradient kernel's. Against scikit-learn: within 1e-6, and the AUC within 3e-4 |
| Score summarized rows while they are read | Round 1's request lacks the model in service, and a cached summary would need another read. Not built |
| **Score the summaries** | 2 million rows under 40 MB: log-loss 0.501002 for 0.501003, calibration 1.10349 for 1.10353, AUC 0.7612 for 0.7593 |

The result is in the control state, so every replica exports it, also after a failover. A retrain with `gate = false` now scores its rows too.
The first version ignored that corrected margins have no padding, which stalled every retrain whose columns had changed.
