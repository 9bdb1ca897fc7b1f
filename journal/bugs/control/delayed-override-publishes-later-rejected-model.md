# A delayed override published a model that was rejected after it was sent

A model that wrote none of the code found it while testing delayed writes with a proxy. The override named the id of a retrain
that had waited for its marker. The hour was rewritten and submitted again, and the override published the model of its inverted
labels.

**Cause.** That id is an alias, which leads to the request's newest retrain. The override's revision was compared only with the
last publication.

**Fix.** It is also compared with the submission of the alias and of its retrain. Without a revision, the alias of a resubmitted
retrain is refused.

**Test.** `test_override_of_an_alias_does_not_publish_a_later_retrain`.

**Cost.** A plain HTTP client needs a revision for such an override.
