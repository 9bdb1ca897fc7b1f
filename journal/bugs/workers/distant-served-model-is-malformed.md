# Beyond memory, a distant model in service made every contribution malformed

**Found by** a model that wrote none of the code, testing extreme columns.

**Symptom.** A column went from a deviation of 1e-40 to a mean of 1e9. With summaries, the retrain stayed `delayed`, because the leader rejected each worker.

**Cause.** A summary corrects its sample's sums by an expansion at its anchor, whose error grows with the distance. At the model in service, with margins near 1e49,
it gave a predicted rate of -1e46 and a log-loss of 7e94, and the segments' sums overflowed float32. Smaller changes of scale made those metrics wrong without a rejection.

**Fix.** If the margins of the model in service differ from the anchor's by more than 8 (root mean square), its sums are the sample's uncorrected ones, which are unbiased too.

**Tests.** `tests/optimizer/test_distant_served_model.py`, and `test_column_of_a_far_larger_scale_is_trained_on`.

**Cost.** One pass over each sample's margins in the rounds that score the model in service. Not measured.
