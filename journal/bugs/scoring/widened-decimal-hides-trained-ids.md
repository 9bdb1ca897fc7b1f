# An id model scored a decimal column as unseen once its scale had been widened (open in the gate)

Found by a model that wrote none of the code, testing [the fix for widened decimals](../readers/widened-decimal-has-two-ids.md).

**Symptom.** A model that was trained before the widening scored the table's rows as unseen ids, without an error. Scores moved by up to 0.28.

**Cause.** A decimal id is its digits, so `0.50` is not the trained `0.5`. A model has only the hashes of those digits, and no scale.

**Fix.** Scoring looks up an unseen decimal in every scale up to 38, also in lists and crosses. The keys and the format are unchanged, so it applies to stored models,
and an id that was found keeps its coefficient. If a model has the number in several other scales, the largest counts.
A cross of two decimals gets 150 lookups: each scale of either column beside the other's own, each common scale, and each pair of scales up to 6.

**Failed attempt.** The first fix looked up all 1,444 pairs of scales. `predict` of 200,000 rows with mostly unseen pairs took 12 to 14 s instead of 0.6 s.
It now takes 2.4 s instead of 0.5 s, in one run.

**Tests.** `tests/model/test_decimal_ids.py`, and `test_id_model_scores_a_decimal_that_was_widened_since_its_training` in `tests/datasets/tables/test_partition_values.py`.

**Cost.** Only fractional decimals pay. The times are the best of three (of 200 for one row) on a loaded machine.

| Cells | Before | After |
|---|---|---|
| 200,000 with 1,000 values, in the training scale | 23 ms | 30 ms |
| The same in another scale | 19 ms, as unseen | 758 ms |
| 200,000 distinct unseen values | 1.0 s | 2.9 s |
| One row in another scale | 0.35 ms, as unseen | 0.56 ms |

## What remains

**Other pairs of scales.** A cross that was trained in the scales 2 and 9 is unseen once both have changed. That case of `test_cross_of_decimals_scores_as_in_its_training_scales` is an expected failure.

**Text.** The text `0.50`, as in a CSV export of the widened table, stays unseen. The model equals one that was trained on the text `0.5`, for which `0.50` is another id, as version numbers are.

**The gate and `served_evaluation`.** Workers match a field that the retrain shares with the model in service by key. Until a model of the new scale is published,
they score those ids as unseen, as they did before: a log-loss was 0.654 instead of 0.453. A field that the retrain omits is scored correctly.

An attempt scored every shared field from the files' cells, like an omitted one. It gave 0.450 instead of 0.660 after a widening. But each retrain of a window of 3 then read the whole window,
952 kB instead of 310 kB, also without a widening, so it was removed. Limiting it to a change of the scale needs a model that stores its scale, which no earlier one does.
The case `shared` of `test_decimal_ids_of_another_scale_are_scored_as_in_training` in `tests/validation/test_served_evaluation.py` is an expected failure.

For text, `test_decimal_id_of_another_scale_scores_as_text_as_in_training` in `tests/model/test_known_issues.py` is an expected failure.
