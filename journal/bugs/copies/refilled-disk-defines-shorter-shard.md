# A disk that was refilled marker first defined a shorter shard

Found by an earlier review, and reproduced on real processes by a model that wrote none of the code.

**Symptom.** A replaced disk had the marker and one of four files. A new request published that quarter with coverage 1, although a
connected standby had all four.

**Cause.** The first listing of each attempt defined the shard.

**Fix.** A request gives up lost files only if no connected standby has one, and the decision waits for the standbys' listings. Otherwise it
takes a cancellation after the loss was recorded, and another request. See [the decision](../../decisions/shard-registrations.md).

**Limit.** Without a connected standby, an operator's request on a half-refilled disk is the same input as one after a deliberate deletion.

**Tests.** `test_refilled_disk_defines_a_shorter_shard_than_its_standby_has_only_after_a_cancellation` in
`tests/training/test_registrations.py`. `test_request_does_not_take_a_half_refilled_disk_for_the_whole_shard` in `tests/training/test_known_issues.py` is an expected failure.

**Cost.** Deleting a file on purpose from only the designated worker's disk takes a cancellation and a second request.
