# A shared load's failed verification missed a member

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** Two models had one snapshot at different ages, and one response was corrupt. Both were published as converged, with gaps of 7.0e-4 and 2.4e-3.

**Cause.** One member's verification hashed the shared load's bytes. A failure cleared only the members of the same age and digest. The other kept the chunks, of which its own verification had no hashes, and passed on the rest.

**Fix.** A split that awaits verification loads alone (`may_share_load`), so its own hashes cover every byte that it has. `adopt_verification` is deleted.
Loads are still shared if nothing is verified, and if they repeat a verified read, whose content hashes are compared before a chunk is used.

**Rejected.** Giving the members one set of page hashes keeps the single read. But a model must then complete the blocks of another model's unreadable column.

**Tests.** `tests/readers/test_read_faults.py`: `test_corrupt_response_reaches_no_model_that_has_the_snapshot_at_another_age`, and the generated test of that file.

**Cost.** See [the measurements](../../decisions/shared-reads.md#verified-files). No format changes.
