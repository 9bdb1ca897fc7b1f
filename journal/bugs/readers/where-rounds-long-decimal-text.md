# `where` compared long decimals of a CSV file as floats (open below 2^53)

- **Found by:** a model that wrote none of the code, testing clients and connectors.
- **Symptom:** `9007199254740993.000` equalled `9007199254740992.000` in another column, and the literal 9007199254740992.
- **Cause:** Only text without a decimal separator was converted exactly.
- **Fix:** Text from 2^53 on, without an exponent or thousands separators, is a decimal.
- **Limit:** Smaller numbers are compared as float64, because `0.1` and `0.10000000000000001` are one float from two writers.
- **Test:** `test_csv_decimals_that_share_a_float64_are_compared_exactly` in `tests/row_filter/test_containers.py`.
- **Cost:** Not measured.

## Open: long fractions

Another model that wrote none of the code noted that `key = 1` selects the CSV cell `1.000000000000000001`. Two attempts were run:

| Cell | Condition | Right for the writer | Now | A decimal above 17 digits | Unless it is a rounded float64 |
|---|---|---|---|---|---|
| `1.000000000000000001`, a decimal | `key = 1` | False | True | False | False |
| `1.000000000000000000`, a decimal | `key = 1.000000000000000001` | False | True | False | True |
| `1.000000000000000056e-01`, 0.1 in `%.18e` | `key = 0.1` | True | True | False | True |
| `0.10000000000000000555`, 0.1 in `%.20f` | `key = 0.1` | True | True | False | True |
| `0.1000000000000000055`, 0.1 with truncated digits | `key = 0.1` | True | True | False | False |

Each attempt drops rows of floats that are selected correctly now, and the second leaves the mirrored case wrong.

- **Proof:** The float 0.1 in `%.20f` and the decimal 0.10000000000000000555 are the same bytes, and only the first equals 0.1.
- **Tests:** `test_csv_decimal_that_rounds_to_a_literal_differs_from_it` is an expected failure, and `test_long_spelling_of_a_float_equals_its_shortest_one` has the floats.
