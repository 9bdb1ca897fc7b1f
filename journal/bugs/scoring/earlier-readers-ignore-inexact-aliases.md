# Earlier releases score a model with inexact aliases differently

**Found by** a model that wrote none of the code, testing categories and exports.

**Symptom.** A new model was trained on the float16 values 0.1, 19.99, 4.95 and 0.7. This release matches their CSV text. Two earlier releases accept the model, and
score that text as unseen, without an error. The aliases of decimal elements differ likewise.

**Cause.** Earlier readers ignore an alias whose value no category has, and `format_version` is still 3.

**Open.** A new version would make those readers refuse the whole model, so it was not tried. Upgrade the readers to get the aliases.

**Cost.** With one element type in training, an earlier reader scores a new model as it does a model of the previous trainer: all 13,695 cells were equal in each of two
releases, in `Model` and both exports. The exception is a decimal in files of two scales, one of which has it in under 5 rows. The previous trainer fitted the unseen
coefficient to those rows, and this one gives them the decimal's category. An earlier reader still scores them as unseen: 0.48 instead of 0.75 in one test, where this
release gives 0.76.

**Test.** `test_model_of_format_version_3_does_not_depend_on_inexact_aliases` in `tests/model/test_inexact_types.py`, an expected failure.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
