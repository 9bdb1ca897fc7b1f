# After the upgrade, a repeated request undid a revert

A model that wrote none of the code found it while testing the release gate and the order of retrains. A request with a
half-life and a skipped hour got another id than release 0.3.0 had issued, and was published over a revert.

**Cause.** The snapshots' true ages had become part of the id, and of the request id.

**Fix.** The request id omits the ages. A published record of release 0.3.0 is matched by its snapshot, its files and
its settings.

**Test.** `test_repetition_of_a_retrain_of_format_version_3_under_another_id_keeps_a_revert`.

**Cost.** Such a record has no keys of its older snapshots, so after a revert, a correction of one of those needs
`allow_older`.
