# After an upgrade and a revert, a retrain with a rewritten older hour was ignored

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.

**Cause.** A record of release 0.3.0 has no keys of its older snapshots, so none could differ.

**Fix.** The version log has precedence over such a record: the retrain's id is computed again for its own window. If that window has lost
or gained a snapshot, an operator's request gets a 409 that names `--allow-older`.

**Test.** `test_version_log_decides_whether_a_record_without_window_keys_is_repeated`. The upgrade itself was checked with the finder's script.

**Cost.** After a revert of a retrain of release 0.3.0, a deletion or a backfill needs `--allow-older`.
