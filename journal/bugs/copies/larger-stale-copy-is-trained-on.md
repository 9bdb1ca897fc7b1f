# Of two copies with different sizes, the larger was trained on

A model that wrote none of the code found it, testing retrains. Without a root, a correction that compressed better reached
one of two disks, and the model had the old rows with coverage 1.

**Cause.** Fingerprints were compared only between copies of one size, and the planner took the smaller copy for a
half-written one.

**Fix.** Without a manifest's hash or a root, all copies must agree, whatever their sizes, or the file is invalid for that
retrain. Only a missing marker shows that a shorter copy is still being written.

**Test.** `test_larger_copy_does_not_win_over_a_smaller_one` in `tests/nodes/coordinator/test_authority.py`.

**Cost.** A truncated copy on a marked disk now invalidates its file, where it was ignored. Time: not measured.
