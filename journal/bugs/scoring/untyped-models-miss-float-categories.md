# Models of release 0.4.0 or earlier confuse or miss float categories

Found by a model that was reviewing the identity of categories. **Open; a retrain is the remedy.**

**Symptom.** A model with the category `0.1` scores the float16 0.1, which is 0.0999755859375, as unseen. Ids that float32 rounded in training share a category.

**Cause.** Such a model does not state the type of its categories.

**Attempt.** The matcher refused an unseen fraction that differs from a category only by the rounding of float16 or of a decimal element. That changed 4 of the
margins that release 0.4.0 computed for `tests/model/stored_models/categories.json` into errors, and was removed.

**No fix.** That release scores the cell 0.0999755859375 as unseen beside the category `0.1`. A stored model must score as it did, and the same model and cell cannot
also match or be refused. Categories that training merged have one coefficient in the file, so no reader can separate them.

**Test.** `tests/model/test_known_issues.py::test_untyped_model_matches_a_widened_float16_or_refuses_it` is an expected failure.
