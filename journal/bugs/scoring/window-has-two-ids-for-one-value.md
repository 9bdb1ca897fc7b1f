# A window had two ids for one value if its snapshots differed in the column's type

- **Found by:** a model that read the code of id types; one that wrote none of the code reproduced it, testing clients and connectors.
- **Symptom:** With a boolean column in the older hour and integers in the newest, `true` and `1` were two ids. So were a UUID and its upper-case text. Older binary ids were merged as text.
- **Cause:** The `id_type` came from the newest snapshot alone.
- **Fix:** The schema of the largest file of each older snapshot counts too.
  [The workers report](unsampled-file-has-other-ids.md) the types of the other files.
- **Test:** `tests/ids/test_window_types.py`.
- **Cost:** One more schema read for each older snapshot of an id model, not measured. The type changes, and the field starts cold, when the last such snapshot leaves the window.
