# The exports scored an unlisted spelling of a category as unseen

**Found by.** It was the open part of [an earlier bug](exports-score-training-categories-as-unseen.md).

**Symptom.** `Model` matched `0000000007` to the category 7, and `New York` with two spaces to `New York`. Both exports gave them the
coefficient of unseen categories. skops also scored NaN for an identifier above 2^53 in an `Int64` column with a missing cell.

**Cause.** An export has a finite table, and a category has infinitely many spellings. pandas converts a frame with such an `Int64`
column to floats.

**Fix.** A cell is unseen only if it cannot be a spelling of a category. `spelling_patterns.py` builds a regular expression for
all spellings: any whitespace, every canonically equivalent Unicode form, any case of the words for booleans and missing cells, and
every notation of a number. A cell that matches it and is not in the table scores NaN, which is how an export refuses a row. ONNX
uses `RegexFullMatch`, and skops a `CountVectorizer`, which needs no trusted type. The table now also has integers of up to 20 digits
with leading zeros, so `0000000007` is scored. skops reads a column of large identifiers as a series, which stays exact.

**Tests.** `tests/model/test_export_spellings.py`, and
`tests/model/test_column_types.py::test_skops_matches_a_large_identifier_beside_a_missing_cell`.

**Cost.** An ONNX graph with categories needs opset 20 instead of 13. A few unseen numbers score NaN too: those of over 17 digits
that share 15 with a category, and notations in which no float is printed, such as `12.5e3`.
With one column of 1,900 categories, in one run each on one core of a loaded machine:

| Categories | Format | Size, MB | 100,000 rows, s |
|---|---|---|---|
| 7-digit numbers | ONNX | 3.2 to 4.1 | 0.05 to 0.31 |
| 7-digit numbers | skops | 9.2 to 14.2 | 0.31 to 0.57 |
| Text | ONNX | 0.2 to 0.3 | 0.09 to 0.43 |
| Text | skops | 2.5 to 3.2 | 0.12 to 0.63 |

**Failed attempts.** With patterns of 50,000 characters, RE2 had no memory for its DFA: ONNX Runtime logged an error for every cell,
and took 14 s. A sparse projection matrix made the skops file need a trusted type.

Most of these spellings are scored since [a later fix](exports-score-nan-for-padded-spelling.md).
