# A shared read compared a promoted float in float32

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** Beside a model without `where`, one with `bid > 0.1` trained on 3,792,511 rows instead of 5,379,895.
- **Cause:** A shared file is opened with the first model's settings, and its promoted columns were marked only if those had a `where`.
- **Fix:** They are marked whatever the settings.
- **Test:** `tests/datasets/tables/test_partition_values.py::test_where_compares_a_promoted_float_as_a_double`.
- **Cost:** A cached lookup of the table's columns for each file. Not measured.
