# Ordinary tempering of a large group raised `DetnewtonWeightCollapse`

**Found by.** A model that wrote none of the code, by reading.

**Symptom.** With log-determinants of standard deviation 3, `find_exponent` gives 800 workers the exponent 0.51 and the effective share 0.156,
and 1,000 workers 0.125. Both shares fired the alert in `promtool`. No cluster of that size was run.

**Cause.** Tempering's floor for the share is 125 / workers, from 0.5 down to 0.125. Above 625 workers, that is below the rule's 0.2.

**Fix.** The rule's threshold is 0.1, below every floor. Under tempering, a collapse shows in the exponent.

**Test.** "the tempered shares of 800 and of 1000 workers raise no alert" in `deploy/alerts.test.yml`.

**Cost.** Untempered weights with a share from 0.1 to 0.2 raise no alert.
