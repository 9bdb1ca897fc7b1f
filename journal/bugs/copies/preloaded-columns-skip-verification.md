# A second model trained on a corrupt copy through an unverified preload

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** A shard's worker preloaded a copy in which 1 MiB of a feature was zeroed. A model with another label was published as converged, with a gap of 7.9e-2 on the intact rows.

**Cause.** `find_loaded_sibling` compared digests, and a preload's is 0. So a second preload took the first one's tiles, read only its label, and was later verified on the label's blocks.

**Fix.** A split takes another's tiles only if that one has passed for the nonzero digest that it expects itself (`is_verified_for`). A preload takes none.
So that each model does not preload its own copy, a retrain omits the splits that another running retrain has.

**Tests.** `tests/readers/test_read_faults.py`: `test_model_takes_no_column_from_a_preload_of_a_corrupt_copy`, and the generated test of that file.

**Cost.** See [the measurements](../../decisions/shared-reads.md#verified-files). No format changes.
