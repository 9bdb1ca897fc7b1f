# A categorical element of a vector merged large identifiers

**Found by** a model, while it fixed [the check of rounded integers](rounded-integers-pass-in-other-types.md).

**Symptom.** With `--categorical=id[0]` on a list of int64, the identifiers 10^18 + 0 to 4 became one category without an error.

**Cause.** A vector's elements are read as float64. The check of rounded integers covered only numeric features.

**Fix.** The profile of a split refuses a categorical element whose stored integers or decimals reach 2^53 in magnitude. The error
names the element. Scoring and evaluation compute no profile, so stored models score as before.
Long fractions needed [another fix](long-decimals-merge-into-one-category.md).

**Rejected.** Exact elements would make stored models, whose categories are the rounded numbers, score those identifiers as unseen.
Refusing only identifiers that collide would take every distinct value of all splits, and scoring could still merge unseen ones.

**Test.** `test_identifiers_in_a_categorical_element_are_not_merged` in `tests/cli/test_large_integers.py`.

**Cost.** A categorical element of 64-bit hashes is refused even if none collide, and must become a scalar column. The bounds were
already computed, so no pass is added.
