# A float16 vector beside Python integers is truncated

**Found by** a model that wrote none of the code, testing scoring.

**Symptom.** `{"x": [np.float16([0.5, 0.75, 0.25]), [0, 0, 0]]}` scores its first row as zeros.

**Cause.** `pa.array` infers an integer type for the mixture.

**Not built.** It needs a scan of every element's type before Arrow converts a list. It was not tried. Pass one NumPy matrix or a table.

**Test.** The expected failure `test_float16_vector_beside_integers_keeps_its_fractions` in `tests/readers/test_vectors.py`.

**Closed** by [taking a vector's shape from its container](../../decisions/vector-shapes.md).
