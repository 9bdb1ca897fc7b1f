# A pending retrain hid a rejection in the table of models

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. The table had a grey `pending`. With over 8 problems, the rejection could also be behind a button without a count.

**Cause.** A model's status had one retrain, and an unfinished one came first.

**Fix.** It also has `unpublished_retrain_id` and its state, which the page and `model list --all` show first. The button counts the hidden problems and the critical ones among them.

**Test.** `test_later_retrain_without_a_result_hides_no_rejection` in `tests/nodes/dashboard/test_statements.py`, and `test_hidden_problems_are_counted_and_a_link_shows_its_model`.

**Cost.** Not measured.
