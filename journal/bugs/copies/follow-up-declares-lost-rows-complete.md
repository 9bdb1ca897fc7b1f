# A follow-up declared full coverage without the rows that a disk had lost

Found by a model that wrote none of the code, testing rounds, workers and relays.

**Symptom.** A model with 23,000 of 24,000 rows had coverage 0.958. Seconds later, with no request, a follow-up published the same rows with
coverage 1.

**Cause.** Only an attempt that had committed a round kept its lost files. The probe and the follow-up registered the shorter listing.

**Fix.** A registration records the request after which it was confirmed, and its lost files. Only the first listing for an operator's later
request removes them. See [the decision](../../decisions/shard-registrations.md).

**Tests.** `test_follow_up_does_not_declare_lost_rows_complete` in `tests/training/test_shard_disks.py`, and
`test_lost_file_stays_in_its_list_until_an_operators_next_request` in `tests/training/test_registrations.py`.

**Cost.** A scheduled retrain counts a file that was deleted on purpose as missing data.
