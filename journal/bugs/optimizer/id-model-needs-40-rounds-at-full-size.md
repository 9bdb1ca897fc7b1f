# At 2 billion rows, a cold id retrain took 40 rounds (open)

**Found by** [a run on 100 machines](../../measurements/full-size-ids.md#the-optimizer-needs-more-rounds-at-this-size), which has the figures.

**Symptom.** It took 1,138 s, against targets of 30 rounds and 10 minutes. At least five steps were rejected. The same generator takes 14 rounds with 1.2M rows.

**Cause.** The preconditioner underestimates some curvature by over 2 times. Why was not found.

**Fix.** None was tried, because it costs only time.

**Test.** None. The rejections have shown only at that size.
