# A moderately wrong offset passes (open)

Models that wrote none of the code found it, testing the gate. An offset that is shifted by less than 1, shrunk, rescaled or mirrored, or that
[gains a feature's term](gate-publishes-offset-with-added-feature.md), can be published with a model that is worse once the offset has returned.

**Proof.** Let the offset `o` become `a·o + b + c·x` for a feature `x`. An upstream model that has changed in that way for good writes the same files. Those hours are
healthy, and the candidate is their optimum. A sampling rate that follows a sale gives the shift too. So each limit only chooses between the two errors.

**Failed attempts.** Each was replayed on the recorded statistics of 160 generated settings, with windows of 1 to 4, true coefficients of 0.3 to 2, and penalties up to 0.2.
The healthy hours are extreme: the offset's spread really changes 1.7-fold or more, mostly with drift.

| Rule | Published, of 573 faulty hours over 5% worse | Blamed on the offset, of 800 healthy hours |
|---|---|---|
| The present one | 158 | 230 |
| Any changed deviation that costs the model in service 3% | 98 | 391 |
| A narrowing that the labels contradict, whatever it costs | 157 | 230 |
| A limit of log 2 on the mean | 121 | 230 |

The third rule gains almost nothing, and rejects harmless changes. The last one's healthy hours had no shift: by the proof, it rejects each sale whose sampling rate follows a doubled click rate.

**Tests.** The expected failures in `tests/validation/test_known_issues.py` and `test_offsets.py`.
