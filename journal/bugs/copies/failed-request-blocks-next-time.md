# A failed request kept its files from a later logical time

Found by a model that wrote none of the code, testing the fixes of shard registrations.

**Symptom.** Without a root, a request for `latest` failed, and the next one, with the current time, stayed delayed. 0.5.0 published it.

**Cause.** The files kept the time of the first registration, although no model had them.

**Fix.** A request that ends without a publication gives up its files' time, as with a root. A schedule's retrain does not, nor does [a superseded one](superseded-request-mixes-cycles.md).

**Test.** `test_later_time_may_take_the_files_of_a_failed_request` in `tests/control/test_registrations.py`.

**Cost.** The next time can train on the files of a failed request, as in 0.5.0.
