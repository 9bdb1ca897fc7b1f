# One denied request made a table's root invalid input

Found by a model that wrote none of the code, testing tables under faults.

**Symptom.** After one 403 for `_last_checkpoint`, the retrain failed, and advised naming the table as the root, which it was.

**Cause.** Credentials may be limited to the snapshots, so a denial meant "no table". An expired token was a `PermissionError` too, for which a window also skips an older snapshot.

**Fix.** After a denial, the log's directory is listed and the probes are repeated. An expired token, which the body of that listing's response states, is an outage everywhere.

**Tests.** `test_expired_token_does_not_hide_a_delta_log` and `test_one_denied_request_does_not_hide_a_log` in `tests/readers/test_store_outages.py`.

**Cost.** Two more requests for each search with limited credentials. Not measured. A command exits 1 instead of 2 if a listing finds the token expired.
