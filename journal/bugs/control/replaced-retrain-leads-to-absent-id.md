# The id of a replaced retrain could lead to no retrain

The model that extended the search for repeated requests fixed it in the same change. A retrain whose window had changed while it
ran would have answered 404.

**Cause.** `replace_retrain` made the old id an alias of the successor's id before it submitted the successor. If that repeats a
published retrain of another id, it is never queued.

**Fix.** The alias leads to the id that the submission returns.

**Test.** `test_replaced_retrain_leads_to_the_published_one_that_it_repeats` in `tests/nodes/coordinator/test_repeated_requests.py`.

**Cost.** None.
