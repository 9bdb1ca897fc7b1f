# A late split without selected rows raised ZeroDivisionError

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** A slow file without selected rows missed round 1, and the leader restarted. The attempt ended with an exception, and its saved rounds were discarded.

**Cause.** A part's moments cover only its splits that missed round 1, so they can have weight 0 in a part of positive weight. `combine_stacked_moments` divided by their sum.

**Fix.** That function omits the parts without weight itself, for every caller.

**Tests.** `test_moments_of_parts_without_weight_are_omitted` in `tests/optimizer/test_stored_precision.py`.

**Cost.** None. No format changes.
