# An upgrade started a follow-up on unchanged files

Found by an upgrade test on an overloaded machine, where the follow-up ended before the test read the retrain.

**Symptom.** Within the deadline of a publication by an earlier release, the upgraded leader trained the same window again.

**Cause.** The listing after a publication compared the window with an imported `FileSet`, which has no digest and may lack the older snapshots' keys.

**Fix.** Only an attempt with a stored seal is listed again. Earlier releases listed before they published.

**Tests.** `test_publication_of_an_earlier_release_gets_no_follow_up` in `tests/nodes/coordinator/test_correction_watch.py`.
