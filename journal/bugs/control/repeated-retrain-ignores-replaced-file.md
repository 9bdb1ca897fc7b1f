# Repeating a retrain ignored a file that was replaced with its size and time

It was a known limit of release 0.3.0. After a file was replaced by one of equal size and modification time, as by `cp -p`, the
repeated request returned the model of the old content.

**Cause.** The retrain id omits the files' change times. It must: `chmod`, a restore and another mount change them too, and a new
id would make such a repetition undo a revert.

**Fix.** The id stays, and the record and the outcome store a digest of the change times. If it differs, the repetition starts a
follow-up, under the rule that is safe for equal content: nothing has been published since the retrain, and nothing is queued. The
follow-up supersedes nothing, and any other publication ends it. Otherwise the request returns the old retrain, unless it has
`allow_older`.

Running the same id again was rejected: a failed or cancelled attempt would overwrite the record of the published one, and the
next repetition would then undo a revert.

**Test.** `tests/nodes/coordinator/test_file_change_detection.py`.

**Cost.** One field in a record and in an outcome. A repetition after a `chmod` or a new hard link trains once more. A retrain
that an earlier release finished has no digest, so repeating it trains nothing, as the upgrade promises.
