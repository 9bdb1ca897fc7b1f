# `train` refused a rare identifier as the float32 form of a frequent one

**Found by** a model that wrote none of the code, testing [float32 categories](../scoring/float32-category-differs-in-csv.md). A float64 column had the frequent id 40000010
and two rows of 40000008.

**Cause.** Training encoded its rows with the rule that scoring uses to refuse an ambiguous float.

**Fix.** Training does not apply that rule, because its profile has seen each value and its type.

**Test.** `test_rare_float64_identifier_that_resembles_a_float32_is_trained_on`.

**Cost.** None.

**Open.** Scoring still refuses those two rows as floats, so the independent review's script exits 1. The error names the column, and integers are accepted. Without that rule,
a float32 would silently score as unseen in a model of its CSV text, which is worse. The test's second case is an expected failure.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
