# A categorical column has a stored type

## Problem

A cell matched a category by spelling, then by value, then through aliases for float32, float16 and decimal elements. That relation is
not transitive: the texts `1.1` and `1.10` differ, but both equal the float 1.1. The exports approximated it again with generated regular
expressions. Six known bugs came from it, and three rounds of special cases had not closed them.

## Decision

A model of format version 4 stores `text`, `integer` or `boolean` for each categorical column. `format_cell` gives a cell the text that it
has in a CSV file, and `canonicalize_category` maps that text to an identity, so matching is equality. The type is resolved from those texts,
never from a file's schema, which makes it the same for CSV and Parquet. A float counts only if its type shows it to be one integer.
`model/untyped_categories.py` keeps the old matching for stored models. `tests/model/stored_models/` pins it with the margins that
release 0.4.0 computed.

| Option | Outcome |
|---|---|
| Refuse every number in a text column | Not built. pandas reads a batch of all-digit codes as integers, and such a batch is healthy. A number is refused only if another category has its value |
| Refuse decimals with fractions | Not built. A decimal has exact digits, and its CSV export trains as text, so the two formats would differ |
| A fourth type for decimals | Not built. In CSV, prices cannot be told from the versions `1.1` and `1.10` |
| Resolve the type from all values | Not built. Profiles omit rare values, depending on the splits, and one stray word would turn `07` and `7` into two categories |
| Any boolean word makes a boolean | Not built. The codes `F` and `N` would merge. A word needs its opposite |
| Name every category by its identity | Only for integers. `member="Yes"` would otherwise be renamed in every existing model |
| Round decimal vector elements correctly | Not built. Stored models have the categories of Arrow's inexact cast. Such an element is refused as a category of a new model |
| Collapse whitespace inside a text, as before | Dropped. ONNX cannot, so rare titles with two spaces would score NaN |

## Exports

Each column has one lookup table, filled by asking the encoder, and one short pattern that turns an unlisted possible spelling into NaN.
ONNX removes spaces with `StringSplit` and `maxsplit` 0, which we had earlier believed no operator could do. The skops pipeline looks up
`str(cell)` with one `CountVectorizer`.

One column of 1,000 categories and 100,000 rows, three alternating runs on a busy machine:

| | 0.4.0 | Now |
|---|---|---|
| ONNX, integers | 173 to 199 ms, 2.2 MB | 18 to 47 ms, 1.9 MB |
| ONNX, text | 43 to 46 ms, 127 kB | 17 to 34 ms, 22 kB |
| skops, integers | 842 to 956 ms, 11.0 MB | 354 to 641 ms, 4.0 MB |
| skops, text | 710 to 741 ms, 2.2 MB | 405 to 751 ms, 2.8 MB |
| `Model` | 2 to 4 ms | 2 to 6 ms |

Nine sample files (Avazu, Criteo, Open Bandit, Titanic, Telco, Bank Marketing, Credit Scoring, a9a and Spark vectors) gave bit-identical
feature names, coefficients and intercepts with this change alone.

## Mistakes

- The first table took the refusal of the number 7 beside the category `007` for the entry of the text `7`, which is merely unseen.
- Skipping dictionary values without a row failed on pandas' index -1 for a null.
- In skops, `str(None)` and `str(nan)` are texts that can be categories. Those two nulls need a correction of their own.

## What remains

- Stored models keep their mismatches until they are retrained. Their exports now score NaN for a few more spellings: an unseen number with an
  exponent, repeated spaces inside a text and, in ONNX, padding other than spaces.
- An ONNX graph sees only text, so [its caller checks](../bugs/scoring/exports-score-rounded-floats.md) for a float32 id above 2^24.
- A writer that saves a rounded id without an exponent, as `123456790`, leaves nothing to detect.
- In a text column, `2.5` and `2.50` are two categories.

## Tests

`test_float32_categories.py` and `test_inexact_types.py` tested the training of aliases. Their successors are the refusals in
`test_category_identity.py` and the probes of `test_stored_models.py`. `test_encoding_does_not_depend_on_the_file_formats` replaces
`test_spellings_are_merged_unless_the_column_distinguishes_them`, and `test_element_of_a_decimal_vector_is_no_category` replaces
`test_short_decimals_of_a_long_type_are_categories`. The two tests of `test_export_spellings.py` replace those of the generated patterns. They
require agreement for fewer spellings than before, and NaN or agreement for the rest. The test that skops refuses bytes outside ASCII went with that refusal.
