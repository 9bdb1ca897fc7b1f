# A new model applied the present sampling rate to hours of another rate

A model that wrote none of the code found it while testing the release gate and the order of retrains. A new named model
with a window predicted 68% of the clicks.

**Cause.** Only the model's own records supplied the rates of older snapshots.

**Fix.** The retained records of other models with the same label, weight and offset supply them too. A model that
states another rate for one of the same snapshots is ignored.

**Test.** `test_new_model_uses_the_sampling_rates_of_another_unless_they_disagree`.

**Cost.** None. A rate that only another model's checkpoint still holds, because its record has expired, is not used.
