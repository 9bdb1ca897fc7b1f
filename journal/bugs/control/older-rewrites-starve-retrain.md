# Rewrites of an older hour starved a long retrain (open on workers' disks)

**Found by** a model that wrote none of the code, testing the [listing after the last round](correction-after-first-round-is-missed.md). The window's older hour was rewritten every 5 s, and an id
retrain of 11 s was at its fifth attempt after 45 s.

**Cause.** That listing restarted the attempt for a change of any snapshot.

**Fix.** After [one such restart](older-correction-is-missed.md), the final listing compares only the newest snapshot, once a listing since the last read has confirmed the whole window.

**Test.** `test_final_check_accepts_only_a_rewrite_of_a_confirmed_older_snapshot` in `tests/nodes/coordinator/test_file_watcher.py`.

**Cost.** A second correction of an older hour during the rounds reaches only the next window. Rewrites of the newest snapshot still restart the retrain each time.

**Still open.** The bound covers only the files that the leader lists. On workers' disks, each new listing of an older hour is a correction. A model that wrote none of the code
rewrote one 20 times in 50 s, and the retrain stayed unfinished.

**Not tried.** The same bound for the workers' listings. `test_rewrites_of_an_older_snapshot_in_every_last_round_do_not_starve_the_retrain` in
`tests/nodes/coordinator/test_private_disk_history.py` is an expected failure.
