# A hung file kept a round open past every timeout

A model that wrote none of the code found it, testing retrains. With six workers and one file whose reads hang, round 1
stayed open at 96.4% coverage until the read returned.

**Cause.** A stalled backup was ended, and its worker then counted as a sound reader, so the backups rotated. On a sole
reader, the hung file also held up the part with that worker's other files, and occupied a loading thread.

**Fix.** The scheduler remembers on which splits backups have stalled. With two, the split has the straggler timeout. A
worker that makes no progress for the straggler timeout is overdue. A worker whose part stalls for 4 s sends its finished
splits, while the others keep loading for a later part. Up to 32 stalled reads do not count towards its threads.

A read timeout in the worker was rejected: it would cancel slow reads that are healthy. A first version forgot a stall
whenever the worker reported any progress, so that every round had to find the hang again.

**Tests.** `test_hung_file_is_excluded_alone` in `tests/training/test_bad_files.py`, and the two tests of hung files in
`tests/nodes/worker/test_bad_files.py`.

**Cost.** Data whose readers make no progress for 2 minutes is now excluded if the coverage allows that, instead of after 10
minutes. With fewer than three readers, each round waits 5 s for a hung file until it is excluded. The reproduction publishes
after 15 s.
