# The gate rejected the correction of an id model's snapshot

A model that wrote none of the code found it, following an advertising team's workflow. After 100 of 100,000 rows were removed, the expected
log-loss was 0.475 against 0.458, although the two models differed by 0.001% on unseen rows.

**Cause.** That of [the rewritten older hours](rewritten-hours-leave-id-window.md), for the newest snapshot.

**Fix.** The same. A name without a logical time, such as `latest`, may hold a correction or new traffic. The lower bound of the
loss then assumes a correction, and the upper bound new traffic, so the two models' volumes decide between them.

**Tests.** `tests/validation/test_replaced_files.py`: `test_replacing_files_changes_no_verdict`, and the two tests of names.

**Cost.** For new rows under a name without a time, the measured loss must exceed the limit by the optimism of the model in
service before it alone rejects a model. Not measured.
