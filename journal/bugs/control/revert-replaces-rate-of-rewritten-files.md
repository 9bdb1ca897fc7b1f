# A revert records its version's sampling rate for files that now have another

Found by a model that wrote none of the code, testing the operator's commands.

**Symptom.** hour-1 was published, rewritten with 40% of its non-clicks, and published with that rate. After a revert to the first version,
an unsampled window included hour-1, and its odds were 42% too high.

**Cause.** A revert, an override or a promotion stored its version's rate under the snapshot's name, whichever files that name now had.

**Fix.** The record keeps the key of the files and the version for which its rate was stated. A chosen version replaces the rate only if it
is the later statement, or has the same key. An entry's outcome has that key, so this also holds after the retrain's expiry. For a state of
0.5.0, each term derives both from the retained retrains.

**Tests.** `test_revert_does_not_replace_the_rate_of_rewritten_files` and the two after it in `tests/control/test_sampling_rates.py`.

**Cost.** A key and an integer in each snapshot's record; not measured. The key depends on the label, the weight and `where`, so a revert
across a change of those keeps the later rate.
