# Without a root, a repetition did not end an earlier request

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** Request A was in service, a mistaken B was running, and A was repeated. B was published, and the gate then rejected A against it.

**Cause.** A repetition ended earlier requests only once it was answered. On workers' disks that needs new listings, for which it queued behind B.

**Fix.** It ends them when it is queued, if only those listings are outstanding and another request is ready to run.

**Failed attempt.** Doing so without any earlier request also ended the repetition itself, if an operator had chosen its model.

**Test.** `test_repetition_that_awaits_the_workers_listings_ends_an_earlier_request` in `tests/control/test_content_digests.py`.

**Cost.** The earlier request also ends if the listings then show a correction. If the repetition fails on those files, neither is published until the earlier one is submitted again. Both report that, whereas the mistaken model had stayed silently.
`test_earlier_request_runs_if_a_repetition_fails_on_corrected_files`, in the same file, is an expected failure.

**Not tried.** Holding the earlier request back until the listings arrive, instead of ending it.
