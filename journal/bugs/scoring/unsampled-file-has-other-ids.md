# A file outside the sampled schemas had other ids for the same values

- **Found by:** a model that wrote none of the code, testing clients and connectors; the remainder of [that bug](window-has-two-ids-for-one-value.md).
- **Symptom:** If only an unsampled file stored a flag as booleans, `true` and `1` were two ids. So were a UUID and its upper-case text, and its binary ids
  `01 00` and `00 01` were one. An older hour of booleans or binary beside a newest one of text did the same.
- **Cause:** The `id_type` came from a few schemas. If those differed, one type won, although no rule kept the equalities of both.
- **Fix:** A split's summary lists each declaration that would change the type, unless the file has no id in that column. Before it closes a round, the leader
  merges those, and starts again if the type changes. `merge_id_types` is associative, so the result is that of all files. Files of different types give
  `text_or_binary`, `text_or_boolean` or `text_or_uuid`, in which each cell chooses its rule.
- **Not built:** refusing the file, because mixed types are ordinary after a change of the producer; and reading every schema on the leader, which takes a request for each remote file.
- **No fix:** beside a file of booleans, the texts `y`, `t` and `1` are one id. The files equal those of three writers of one flag.
  `test_file_of_booleans_does_not_merge_text_ids_that_spell_a_boolean` is an expected failure.
- **Test:** `test_file_outside_the_sampled_schemas_has_the_ids_of_the_others` and `test_type_of_an_older_snapshot_applies_to_the_window` in `tests/ids/test_window_types.py`.
- **Cost:** Each retrain whose window has such an unsampled file loads the window twice. A mixed type has format version 6, and its fields start cold when the type changes.
  Text under `text_or_boolean` and `text_or_uuid` passes through Python once for each distinct cell. Time was not measured.
  `test_first_load_has_the_id_type_of_every_file` in `tests/readers/test_repeated_reads.py` is an expected failure for the second load.
