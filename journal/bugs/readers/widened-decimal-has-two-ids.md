# After Delta widened a decimal's scale, each value had two ids

Found by a model that wrote none of the code, testing connectors.

**Symptom.** `0.5` and `0.50` were trained as two ids, without an error. As a category the column was refused.

**Cause.** A decimal is identified by its digits, and earlier files were read in their stored scale.

**Fix.** They are read in the table's current scale, as the protocol requires.

**Test.** `test_widened_delta_decimal_has_one_identity_in_all_files` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** A file that needs the conversion is read without the page decoder; not measured.
