# A partition that was submitted as `hour=4` lost its verdict and its sampling rate

Found by a model that wrote none of the code, testing clients and connectors.

**Symptom.** Later windows judged a rejected hour again, and omitted a healthy hour whose stated rate they did not find.

**Cause.** Windows named older hours `hour=04`, and the model's records are kept by name.

**Fix.** An older partition takes the spelling of a recorded snapshot with the same values. A correction under another spelling than the
model in service is still refused.

**Test.** `test_window_finds_the_sampling_rate_of_a_partition_under_its_submitted_name`.

**Cost.** The recorded names are parsed for each window of a table. The time was not measured.
