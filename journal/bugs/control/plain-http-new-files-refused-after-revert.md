# After a revert, a request without `revision` is refused although its files are new

**Found by** a model that wrote none of the code, comparing this release with 0.3.0.

**Symptom.** A pipeline replaces the files of `latest`, and posts that name without `revision`. After one revert, each post gets a 409, until one has the `revision` that the error names.

**Cause.** While an operator's choice is in service, a request for a name that has been published may be a delayed first copy from before that choice.

**Rejected fix.** The files are listed when a request arrives, so new files do not show when it was sent. Accepting them would let a delayed request, with the very settings
that caused the revert, replace the chosen model. The changelog has the upgrade step.

**Test.** `test_new_files_need_no_revision_after_a_revert` in `tests/nodes/coordinator/test_concurrent_decisions.py` is an expected failure.

Closed by the watermark: the request needs a later `--allow-older`, and is told so. [The successor table](../tests/control-test-successors.md) names the test.
