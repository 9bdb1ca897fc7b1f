# `predict --keep` wrote the structs inside a table's list under their stored field names

- **Found by:** a model that fixed [whole structs](kept-struct-has-stored-field-names.md); another reproduced it.
- **Symptom:** Two fields that had exchanged their names were exchanged in the output, and a dropped field was present.
- **Cause:** The column mapping ended at a list or a map.
- **Fix:** It includes their elements, and a kept column is rebuilt from it. A field that was added later is null in earlier files.
- **Test:** `tests/datasets/tables/test_partition_values.py`: `test_kept_struct_in_a_list_or_map_has_the_current_fields` and `test_kept_struct_in_a_delta_list_has_its_logical_field_names`.
- **Cost:** The digest of a table with such a column changes once. Keeping a table's nested column reads every footer first. Not measured.
