# A schedule skipped new files under a reverted name, and resubmitted other reverted hours

**Found by** a model that wrote none of the code, testing [the earlier fix](schedule-resubmits-reverted-hour.md).

**Symptom.** A misnamed `hour-3` was published, reverted and deleted. The schedule silently skipped the real `hour-3`. It still undid a revert if a newer reverted hour
had lost its marker, if the first publication had another form of name, or if release 0.3.0 had stored the revert.

**Cause.** Discovery compared only the name, and only with `newest_snapshot`.

**Failed attempt.** A snapshot was submitted if its marker and a data file were modified after it left service. An independent review copied the root with `cp -r`, and the schedule
undid the revert. Modification times do not show that data is new.
Skipping every name that had ever been in service then silently stopped a series whose numbers had restarted.

**Fix.** The newest name that has been in service is skipped. While an operator's choice is in service, so is every other name in the version log.
If the skipped name has a new marker, `status` asks for a request.

**Test.** `tests/nodes/coordinator/test_discovery_watermark.py`.

**Open.** Once a retrain has followed the revert, a reverted hour below a deleted newer one is submitted again if its settings or modification times differ.
`test_discovery_after_a_revert` has the expected failures.

**Cost.** New files under a skipped name need a request. So does the next snapshot of a restarted series after an override, a promotion or an upgrade. If the log is unreadable, only `newest_snapshot` is skipped.

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
