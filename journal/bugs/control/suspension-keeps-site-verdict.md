# During a suspension, windows skipped the hour that was rejected for lacking that site

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** A site was lost, the gate rejected `hour-2` with "site 'east' has no rows", and the operator suspended the site. The window of `hour-3` still skipped
`hour-2` for that cause.

**Cause.** A suspension invalidated verdicts only by changing the snapshots' keys. A snapshot without a file of the site keeps its key.

**Fix.** A suspension discards every model's recorded verdicts for the absence of that site, so the next window judges those snapshots again. A verdict stores only
its message, so the check and the suspension share `build_absence_prefix`. That needs no new format, and covers the verdicts of release 0.5.0.

**Failed attempt.** The first prefix also matched "has only 100 of N rows". After the resumption, windows then trained on that truncated hour.

**Still open.** A repeated request for the rejected hour returns the stored rejection, because its digest is unchanged. No fix was tried, and it has an expected failure.

**Cost.** One pass over the snapshots' records for each suspension. It is not measured.

**Test.** `test_a_suspension_discards_only_the_verdicts_for_the_absence_of_its_site` in `tests/validation/test_suspended_sites.py`.
