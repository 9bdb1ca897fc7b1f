# A request for an older hour failed the scheduled hour that waited

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.
With the pattern `hour-%H`, `retrain OLDER --allow-older` left the older hour in service.

**Cause.** Two retrains were ordered by their requests if either was scheduled. Only a scheduled request is known to name the present hour.

**Fix.** Only a scheduled retrain supersedes by the order of requests.

**Test.** `test_request_for_an_earlier_hour_keeps_the_waiting_scheduled_retrain` in `tests/nodes/coordinator/test_wrapping_names.py`.

**Cost.** None. The order across a wraparound [was fixed later](manual-hour-supersedes-scheduled-after-wraparound.md).
