# During a suspension, the same request replaces a partial model by one without the site

Found by a model that wrote none of the code, testing suspicions from a reading of it.

**Symptom.** hour-1 was published without one corrupt file. A site was suspended, and the request was repeated. A model of 8,000 rows
replaced that of 14,000.

**Cause.** The repetition of a partial retrain always ran, and no other rule considered the suspension.

**Fix.** [The rule for suspended sites](suspension-replaces-complete-model.md) now applies to every publishing retrain.

**Test.** `test_request_of_a_partial_model_is_not_repeated_without_a_site` in `tests/control/test_sites.py`.

**Cost.** That of the linked fix.
