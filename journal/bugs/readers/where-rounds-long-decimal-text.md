# `where` compared long decimals of a CSV file as floats

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** `9007199254740993.000` equalled `9007199254740992.000` in another column, and the literal 9007199254740992.
- **Cause:** Only text without a decimal separator was converted exactly.
- **Fix:** Text from 2^53 on, without an exponent or thousands separators, is a decimal.
- **Limit:** Smaller numbers are compared as float64, because `0.1` and `0.10000000000000001` are one float from two writers.
- **Test:** `test_csv_decimals_that_share_a_float64_are_compared_exactly` in `tests/row_filter/test_containers.py`.
- **Cost:** Not measured.
