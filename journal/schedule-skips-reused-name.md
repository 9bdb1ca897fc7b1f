# A schedule skipped new files under a reverted name, and resubmitted other reverted hours

**Found by** a model that wrote none of the code, testing [the earlier fix](schedule-resubmits-reverted-hour.md).

**Symptom.** A misnamed `hour-3` was published, reverted and deleted. The schedule silently skipped the real `hour-3`. It still undid a revert if a newer reverted hour
had lost its marker, if the first publication had another form of name, or if release 0.3.0 had stored the revert.

**Cause.** Discovery compared only the name, and only with `newest_snapshot`.

**Fix.** It searches the version log for the name. A snapshot that has left service is submitted only if its marker and a data file were modified after that.

**Test.** `tests/coordinator/test_withdrawn_discovery.py`.

**Cost.** The comparison uses the clocks of the storage and the leader. A copy that keeps older modification times needs a request.
If the log is unreadable, only `newest_snapshot` is skipped.
