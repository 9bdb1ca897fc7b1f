# The wait for a frozen worker was shown as computing

**Found by.** A model that wrote none of the code, using the dashboard in a browser.

**Symptom.** With one of 12 shard workers frozen, 26 s of a 30 s retrain were shown as computing, and a healthy worker was named
as the slowest.

**Cause.** The last round waited until the worker disconnected, and was then requested again. The answers to the second request
were timed from the first. A worker that had sent no inventory, or had disconnected, was not timed at all.

**Fix.** Each request is timed from its own start, and a round reports the sums. A shard worker without an inventory counts as
awaited, and so does a worker that disconnects during the request.

**Test.** `test_wait_before_a_repeated_request_is_no_work_and_names_the_worker`.

**Cost.** One more pass over the workers for each request. Not measured.
