# The exports scored the training file's own categories as unseen

**Found by.** A model that wrote none of the code, testing the clients and the API.

**Symptom.** All 3,000 rows were wrong, by up to 0.39: in skops for a binary column, and in ONNX for DECIMAL(38, 18) and for
float32. ONNX also missed 1e16 and 1e20.

**Cause.** An export matches by equality against a list of spellings. The list had a few decimal scales, no exponent forms of
integers, and no bytes.

**Fix.** The list is built from typed cells: each number as float64, float32 and a decimal of every scale up to 38, with the
coefficient that `Model` gives that cell. skops also gets bytes, and both it and the manual's ONNX code widen narrow floats
before they become text. A float that has rounded a large identifier, which `Model` refuses, scores NaN.

**Tests.** `tests/model/test_column_types.py` trains on each type that the readers accept, and compares `Model`,
`predict`, `evaluate` and both exports.

**Cost.** Exports are larger. With 1,900 categories, skops grew from 2.7 to 9.2 MB for 7-digit numbers and from 1.0 to 2.6 MB for
text, and ONNX from 0.6 to 4.0 MB for 18-digit numbers. Scoring one row of the 7-digit numbers with skops took 186 ms instead of 76, in
one run on a loaded machine. skops raises an error for most bytes that are not ASCII.

**Failed attempts.** Bytes keys in one array: `OneHotEncoder` casts the cells to the type of an array wider than 8 bytes,
which fails on text that is not ASCII. So longer keys are objects, and only for the spellings of the training data.

Other spellings needed [another fix](exports-score-unlisted-spelling-as-unseen.md).
