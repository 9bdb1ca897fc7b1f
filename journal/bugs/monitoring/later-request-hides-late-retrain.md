# A later request hid a late retrain

Found by a model that wrote none of the code, testing the alerts. A retrain waited for its snapshot past the deadline. After a request for another
model, `status` listed no problem, and `retrain_age_seconds` fell to 0.1, which resolved `DetnewtonRetrainLate`.

## Cause

`status` and the metrics read only the first two unfinished retrains, and used the second only if it had yielded.

## Fix

They read all of them. The gauge is the age of the oldest, and `status` reports each model's oldest if it is late, so a queued
sweep does not add a problem for each candidate. A retrain that has yielded is found at any position in the queue.

## Test

`test_later_requests_hide_no_late_retrain` in `tests/nodes/coordinator/test_retrain_alerts.py`.

## Cost

Each `status` and each scrape reads every unfinished record instead of two. The time was not measured.
