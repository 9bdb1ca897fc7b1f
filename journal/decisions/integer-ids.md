# A model records that a column held only integer ids

**Problem.** One null makes pandas hold integer ids as floats, and CSV writers then spell them `117,0`, `1.17e+02` or `2.3456789e+10`. With Arrow's writer, 10.1% of the
scores of one file were wrong, by up to 0.23, with exit status 0. A model that was trained on such a file, or on R's `NA`, had keys that no integer matched.
[Two earlier fixes](../bugs/scoring/csv-float-spelling-of-id-is-unseen.md) each added a spelling to a lookup for unseen cells. They could refuse nothing,
because `id_type` was `text` for integers and text alike.

| Option | Verdict |
|---|---|
| Use the `id_type` `integer` | Stored models have it for crossed features, which may be decimals with a fraction or have an `other` category. They would start to refuse valid cells |
| A new `id_type` | Readers of release 0.5.1 would refuse nearly every new id model, although no key changes |
| Type each CSV file by itself | Its splits load on different workers, so no worker knows the type of the whole file |
| **The flag `is_integer` beside `id_type`** | Chosen. Integers keep their keys, so warm starts, the gate's shared fields and format version 5 are unchanged |

**CSV files declare no type.** A file declares integers if its first rows do, and loading checks every other row. A later text cell is reported like a file of another
type, so the retrain loads again with a text column. Assuming integers without the sample would load every CSV column of text ids twice.

**The ambiguous case.** The earlier attempt stopped at a proof that the float `12,0` and the text `12,0` are the same bytes. That does not matter: if every cell is an
integer, the model also converts the text `12,0` when it scores it. Only a cell that may be rounded has no right reading, and it is refused with the remedy.

**Kept.** The lookup of an unseen spelling as its integer, for models without the flag. It now shares the parser, and refuses an unseen float that may be rounded.
A column that was null in all training rows refuses nothing, because a writer chooses any type for it.

**Limits.** A window that mixes text ids with a CSV file of floats trains the floats' spellings. An id that was rounded and then written with its units digit is another id.

**Tests.** `tests/ids/test_float_spellings.py`.
