# A repetition undid a revert once another retrain had followed it

A model that wrote none of the code found it while testing the previous fixes to requests. After a revert from hour-3, 101
retrains of hour-2 and the deletion of hour-0, repeating the request for hour-3 published it again.

**Cause.** The version log was searched for the request's earlier retrain only while an operator's choice was in service, and only
for 24 publications. Otherwise the queue's records decided, and those expire.

**Fix.** Each model stores the newest snapshot that it has ever had in service. A newer one repeats nothing, so it needs no
search. Any other is compared with all publications of its name. After an upgrade, a restore or a forced recovery, the stored name
is derived from the log. A deleted or backfilled snapshot of the window now counts as a correction also after a retrain has
followed the revert.

Two earlier fixes searched the records, and then a bounded part of the log. An index file for each request was rejected, because
the histories of earlier releases would lack it.

**Test.** `test_repetition_is_recognized_after_any_number_of_publications` and
`test_repetition_without_a_record_keeps_the_retrain_that_followed_a_revert` in `tests/nodes/coordinator/test_repeated_requests.py`.

**Cost.** One field in a model's state. The first search of a leader's term reads two local entries for each of the model's
publications, outside the queue's lock (not measured). Names that wrap around or have no order need that search in every term. An
unreadable entry [still ends it](../validation/damaged-old-entry-blocks-retrains-after-revert.md).
