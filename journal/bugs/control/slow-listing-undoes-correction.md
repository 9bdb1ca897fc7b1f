# A repeated request's slow listing undid a correction that had deleted a file

**Suspected by** a model that wrote none of the code, reading it, and reproduced on real processes by pausing one listing. Meanwhile a file was deleted, and a second request
was published. The first then started an attempt on the three earlier files, which stayed delayed for the deleted one.

**Cause.** A request is listed outside the write lock, so the listing that was applied last could be the older one.

**Fix.** If another request for the retrain has fixed other files since its listing began, a request is listed again.

**Test.** `test_slow_listing_of_a_repetition_does_not_undo_a_later_correction` in `tests/nodes/coordinator/test_file_watcher.py`.

**Cost.** One more listing in that case (not measured).
