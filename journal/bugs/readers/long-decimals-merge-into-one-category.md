# Decimals that share a float64 became one category

**Found by** a model that wrote none of the code, testing categorical elements of vectors. The model that fixed it found the scalar case.

**Symptom.** The decimals 1234567890123456.01 and 1234567890123456.02 became one category without an error, both as a vector's
element and in a scalar column. In a CSV file they were two.

**Cause.** Elements are read as float64, and [their check](categorical-element-merges-large-identifiers.md) covered only magnitudes
from 2^53. A scalar column kept all digits, but the profile grouped typed numbers by their float64.

**Fix.** Training refuses a categorical element that has a fraction of over 15 significant digits, because shorter ones never share a float64. The
values decide, not the type, so 0.3 in DECIMAL(38, 18) passes.

**Tests.** In `tests/cli/test_large_integers.py`: `test_identifiers_in_a_categorical_element_are_not_merged` and
`test_short_decimals_of_a_long_type_are_categories`.

**Cost.** The profile reads a vector twice if it has a categorical element and a decimal type of over 15 digits (time not measured). Long fractions are
refused even if none collide, and must become a scalar column of text.
Stored models are not checked, and score elements as before.

**Open.** A scalar decimal column still merges such fractions. `test_scalar_decimals_that_share_a_float64_are_distinct_categories` is an expected failure.

**Failed attempts.** Keeping all different numbers with one float64 distinct [split a float64 price from its cast to DECIMAL(38, 18)](../scoring/equal-categories-split-across-files.md).
Exempting floats still split 0.10 in DECIMAL(10, 2) from that cast, 0.100000000000000006, and the float joined neither: three prices made nine
categories. Both were undone, because prices in several types are more common than fractions that differ after the 15th digit.

**Rejected.** Comparing an element's bounds with its scale would refuse every DECIMAL(38, 18).

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
