# `evaluate --by` split a flag's categories by the files' column types

- **Found by:** a model that wrote none of the code, testing ordinary use.
- **Symptom:** A flag that was boolean in one file and int8 in another gave four segments, where training finds two categories.
- **Cause:** Segments always used the identity of text. The gate's `segments` did the same.
- **Fix:** Once all values are known, those that are one category are merged under the shortest spelling. `evaluate` uses the
  model's type of the column if it has one, and otherwise the type that training would find; the gate uses the latter.
  In `evaluate`, fixed-size binary and UUID columns had the same mistake as binary ids, and now have the identity of ids.
- **Test:** `tests/model/test_segment_values.py`.
- **Cost:** One more pass over the scored rows if any segments merge. Not measured.
