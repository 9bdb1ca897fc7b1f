# Without a root, repeating a request after its override got 409

**Found by** a model that wrote none of the code, testing the cluster as its clients see it. `hour-2` was rejected and overridden. The pipeline's next
`retrain hour-2 --wait` exited 1, although that model was in service and no file had changed.

**Cause.** Only the workers' listings can show that such a request is a repetition, so it needs an attempt. Its admission applied the override's watermark.

**Fix.** If its model is in service and no other retrain would be ended, the attempt is admitted. Equal content restores the earlier outcome. Other content
fails it, and the reason names `--allow-older`.

**Test.** `test_repetition_of_a_chosen_model_needs_allow_older_only_for_other_content` in `tests/control/test_corrections.py`.

**Cost.** A correction without the permission fails in its first round, and not at its submission.
