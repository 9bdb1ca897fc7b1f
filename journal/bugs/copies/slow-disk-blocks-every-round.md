# One slow disk with 1% of the rows blocked every round

**Found by** a model that wrote none of the code, testing the verification of copies.
A worker hashed its file at 2 MB/s. No round closed within 50 s, although the deadline was 15 s.

**Cause.** Two waits had no timeout and no scope. A round waited for every fingerprint that an agreement lacked, even if nothing of that file had
counted. And any invalid split stopped all assessment while any worker had a pending copy of any file.

**Fix.** A round waits only for the holders of a file whose copies have agreed before in this retrain. Any other pending file is silent data, to which
the usual timeouts apply. An invalid split waits only for pending copies in its own shard, and for at most the straggler timeout.

**Test.** In `tests/nodes/coordinator/test_shard_files.py`:
`test_holder_whose_file_never_had_an_authority_keeps_no_round_open` and
`test_invalid_file_waits_only_for_its_own_shards_copies_until_the_timeout`. Both original cases now publish after 15 s.

**Cost.** None known. A slow holder that joins after an agreement still keeps the round open, because it may contradict counted rows.
