# "Show the model" changed nothing visible

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. With 20 models at 1280 x 800, the model's tiles were below the window, and did not name it.

**Cause.** Only a link to a retrain scrolled.

**Fix.** A link to a model scrolls to its tiles, also if it is already selected. They have a heading with its name.

**Test.** `test_hidden_problems_are_counted_and_a_link_shows_its_model` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** Not measured.
