# After a restore, a lost version's number named another model

**Found by** a model that wrote none of the code, testing restores. `default` had published version 16 after the backup. The restored cluster served
a copy of `conversion` under that number, and `model revert 16` replaced the newer `conversion` with it. After a revert, each submission also read
every skipped entry while it held the queue's lock: 35 s for 2,424 of them.

**Cause.** The restore filled the numbers up to the minimum version with publications of its first model.

**Fix.** It fills them with placeholders, which answer 404, are not listed and cannot be published. A search through a model's publications passes them
in one step.

**Test.** `test_skipped_numbers_name_no_model` in `tests/storage/test_backup.py`.

**Cost.** None. The numbers that an earlier release's restore has filled keep their copies.
