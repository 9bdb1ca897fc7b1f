# A file that had been invalid was trained on without its categories

**Found by** a model that wrote none of the code, testing pools with different memory limits. The only worker that could read a file returned during
the rounds. The model had coverage 1, but no feature for two sites of that file, which both scored 0.391 against true rates of 0.818 and 0.018.

**Cause.** The profile round counted an invalid file as examined, although a larger worker or another copy can still supply it.

**Fix.** Every file without a profile is late, so reading it repeats the choice of the features. For an invalid one, a further refusal repeats nothing,
and a refusal for lack of memory never does.

**Test.** `test_invalid_file_is_profiled_only_once_it_becomes_readable` in `tests/training/test_bad_files.py`.

**Cost.** One more profile round when such a file returns.
