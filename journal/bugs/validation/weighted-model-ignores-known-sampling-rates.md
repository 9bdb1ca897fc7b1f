# A new model with a weight column ignored the known sampling rates

A model that wrote none of the code found it while testing sampling rates. Its window applied the present rate to hours of
another.

**Cause.** Another model's rates counted only with the same weight and offset, because either may correct for the sampling.

**Fix.** They also count if both models state a rate below 1, which shows that neither relies on such a correction.

**Test.** `test_rates_of_a_model_with_another_weight_count_if_both_models_state_rates`.

**Cost.** None.
