# A new model did not see the sampling rates of a model with long settings

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.
With 200 named features in `default`, a new model predicted 68% of the clicks.

**Cause.** The rates came from the records' settings, which are omitted above 4096 bytes.

**Fix.** A record stores the rate and its label, weight and offset separately.

**Test.** `test_new_model_uses_the_rates_of_another_with_settings_of_any_length`.

**Cost.** One more field in a record of format version 4. Expired records had [the same effect](new-model-forgets-expired-sampling-rates.md).
