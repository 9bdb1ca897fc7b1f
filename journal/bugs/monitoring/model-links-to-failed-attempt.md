# The model in service linked to a retrain that "published no model"

**Found by.** A model that wrote none of the code, using the dashboard in a browser.

**Symptom.** After an hour was run again under its id and cancelled, the link of the model in service led to "failed. It published
no model".

**Cause.** An id names its newest attempt, and the page did not say that an earlier one exists.

**Fix.** The panel first says which listed version an earlier attempt produced, and that the rest describes the newest attempt. It
does not show the earlier attempt's rounds; `GET /v1/rounds/{version}` has them.

**Test.** `test_link_of_a_version_whose_id_ran_again_names_the_earlier_attempt`.

**Cost.** None.
