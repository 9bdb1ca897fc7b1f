# The lower bounds allowed dependencies that give wrong results

**Found by.** A model that wrote none of the code, reviewing the release.

**Symptom.** With msgspec 0.19 or 0.20, a model with fill values had `format_version` 2, so a reader of release 0.2.0 would
accept it and ignore them.

**Cause.** Those versions skip `__post_init__` in `structs.replace`. The tests had run only on the locked versions. On the
lower bounds, pyarrow 18 also read a corrupt column type, and with scikit-learn 1.6 and skops 0.11 some exports did not load.

**Fix.** The bounds are msgspec 0.21, pyarrow 21, pandas 2.2.2, scikit-learn 1.8 and skops 0.13. They are versions that pass,
not necessarily the oldest such.

**Tests.** `tests/test_dependencies.py`. About 1,500 tests of the readers, numerics, exports, commands, client, transport,
relay, worker and HTTP API ran with every dependency at its lower bound (those of the readers with pyarrow 18, and their two
failures again with 21). Later, with every dependency at its lower bound, pyarrow 21 included, the 2,180 tests in the directories
`encoding`, `export`, `data`, `retrain`, `worker`, `verdicts`, `history`, `cli` and `consensus` passed, and so did 343 in `coordinator`
before that run's time ended. It found [one bug](../scoring/pandas-merges-cells-of-long-frame.md). The other directories, among them `cluster` and `faults`, were not in that run.

**Cost.** Older installations must upgrade those packages.
