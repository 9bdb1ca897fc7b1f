# A Puffin file was decoded once for each of its deletion vectors

**Found by** a model that wrote none of the code, testing table formats.

**Symptom.** With 150 vectors in one file, `train` took 50 s. With 400, it had not finished after 300 s.

**Cause.** Every manifest entry read its whole delete file.

**Fix.** Each path is read once. The 150 vectors then took 6 s, in one run.

**Test.** `test_puffin_file_is_read_once_for_all_its_entries` in `tests/datasets/tables/test_log_features.py`.

**Cost.** None.
