# A repeated request undid a revert after its window had changed

A model that wrote none of the code found it while testing the release gate and the order of retrains. After a later
hour's verdicts, or the deletion of the window's oldest hour, a repeated request was trained and published over a
revert.

**Cause.** The id hashes the window that remains, and an unknown id counted as a new request.

**Fix.** A record keeps the key of each older snapshot that its listing found. A request whose published retrain has
been replaced returns that retrain, unless a snapshot in its window has been rewritten.

**Test.** `test_repeated_request_with_a_shorter_window_keeps_a_revert_until_a_file_changes`.

**Cost.** One name and one key in the record for each older snapshot. A request for a snapshot that has been published
lists its whole window.

**Failed attempt.** With cached listings, a corrected older hour counted as unchanged.
