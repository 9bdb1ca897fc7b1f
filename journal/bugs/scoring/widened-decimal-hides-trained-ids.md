# An id model scores a decimal column as unseen once its scale has been widened

Found by a model that wrote none of the code, testing [the fix for widened decimals](../readers/widened-decimal-has-two-ids.md). Open.

**Symptom.** A model that was trained before the widening scores the table's rows as unseen ids, without an error. Scores moved by up to 0.28. The next retrain ends that.

**Cause.** A decimal id is its digits, so `0.50` is not the trained `0.5`. Before that fix, only the files that were written after the widening had this.

**Why the fix stays.** Other engines also return `0.50` for every row, so a server sees these scores in any case. Without the fix, `evaluate` hid that, and retrains divided each id's rows between two coefficients.

**Not tried.** Looking up an unseen decimal in the other scales, and refusing it as a category is refused.

**Test.** The expected failure `test_id_model_scores_or_refuses_a_decimal_that_was_widened_since_its_training`.
