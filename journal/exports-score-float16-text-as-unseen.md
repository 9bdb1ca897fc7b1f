# The text of a float16 category scores as unseen (open)

**Found by** a model that wrote none of the code, testing category identity with ONNX. A reviewing model found that `Model` and skops do the same.

**Symptom.** A model was trained on a float16 column with 0.1, 19.99 and 4.95. The texts that pandas writes for it, `0.1`, `19.98` and `4.95`,
score as unseen, without an error. The exports also score an `np.float16` in an object column as unseen, which `Model` matches. A float16 column scores correctly.

**Cause.** A float16 is named by the shortest digits of the equal float32, such as `0.099975586`, and its own shortest digits are no alias.

**Open.** No fix was tried. A cast to float32 before the file is written gives matching texts.

**Test.** `test_shortest_text_of_a_narrow_float_matches_its_category` in `tests/encoding/test_category_identity.py`, an expected failure.
