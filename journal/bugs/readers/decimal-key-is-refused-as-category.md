# `--categorical` refused a partition key of fractional decimals

- **Found by:** a model that wrote none of the code, testing tables and evaluation.
- **Symptom:** A Delta key with the values 1.50 and 2.25 was refused as a float.
- **Cause:** The log's value was converted to a float, and its scale was lost.
- **Fix:** The column mapping has the key's scale, and the key is read as a decimal, so its categories are those of a stored column.
- **Test:** `tests/datasets/tables/test_partition_values.py::test_decimal_key_is_a_category`.
- **Cost:** The digest of a table with such a key changes once. Time was not measured.
