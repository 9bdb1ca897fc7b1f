# A fault test sent its request before the replica listened

**Found by** a model that read the tests for races, and forced each one. No CI failure has been traced to it.

**Cause.** `test_p2_versions_survive_a_restart_in_which_only_one_disk_has_them` expected a 503 from two replicas 2 s after it had started them. With their start delayed by 2.5 s, the request got no answer.

**Fix.** The 2 s begin once both answer `/healthz`. The assertions are unchanged.

**Test.** The same one. It passes with that delay.

**Cost.** None.
