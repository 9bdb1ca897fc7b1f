# No skops export could be made for the categories `1.1` and `1.10`

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** `model export` exited 1, because its verification failed.

**Cause.** The encoder cached offsets by equality, so the decimals 1.1 and 1.10 both got the category of whichever came
first, also in `Model`. The export's keys for them then replaced the keys of the text.

**Fix.** A decimal is cached by its spelling, and the export uses the same table as ONNX, in which text takes precedence.

**Tests.** The `1.1` cases and `test_score_of_a_decimal_does_not_depend_on_earlier_cells` in
`tests/model/test_column_types.py`.

**Cost.** One more function call for each distinct cell; not measured.
