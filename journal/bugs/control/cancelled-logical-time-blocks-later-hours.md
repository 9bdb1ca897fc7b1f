# A cancelled request's wrong time blocked all later hours

**Found by** a model that wrote none of the code, testing the control plane. A request declared the year 2037, and was cancelled. The corrected one
stated no time, was published with that year, and every later hour was refused as older.

**Cause.** The time was recorded at the submission, and a recorded time precedes the one that the name states.

**Fix.** If a name does not recur, its record returns to the earlier time when a request with another one is cancelled, or fails with a time that the
name contradicts. A time that another retrain or the model in service has stays.

**Test.** The last three tests of `tests/control/test_declared_times.py`.

**Cost.** After a cancellation, the next request must declare its time again.
