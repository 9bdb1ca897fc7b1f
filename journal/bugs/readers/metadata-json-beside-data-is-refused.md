# JSON metadata with numbers was taken for a table

Found by a model that wrote none of the code, testing the fixes of the readers. Hugging Face's `dataset_info.json` with two
splits, and an Avro schema with a default, made `train` fail.

**Cause.** Any two objects with equal keys and a number counted as rows, and so did any list of objects with a number.

**Fix.** A schema's `fields` are no rows. Nor are up to 16 named objects of up to 16 keys, unless they have a row index or
values that could be labels.

**Test.** `tests/readers/test_snapshots.py::test_json_metadata_with_numbers_is_skipped_unlike_a_table`

**Cost.** A JSON table of that size, with named rows and no labels, is skipped.
