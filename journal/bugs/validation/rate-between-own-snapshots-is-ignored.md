# A model ignored the sampling rates between two of its own snapshots

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
`default` published each hour with its true rate: 0.2, then 0.1 for four hours, then 0.2. A daily model with a window of 6 trained on
all of them at 0.2, and predicted 146% of the clicks.

**Cause.** Another rate between two equal ones counted as a contradiction, which discarded the other model's rates. That model's
checkpoint was not read either, if the window began after this model's first snapshot.

**Fix.** Two models contradict each other only on the same snapshot, unless [the other's rates are all 1](other-model-rate-empties-window.md).
The checkpoints are read whenever the model lacks its own rate for a snapshot of the window. A checkpoint now has only
its model's own rates: with copies of another's, a model that had never set one seemed to have done so, and emptied that model's windows.

**Test.** The two tests whose names contain `between_own_snapshots`, and the one after them, in `tests/nodes/coordinator/test_sampling_rates.py`.

**Cost.** Another model's wrong rate below 1 shortens the windows of a model that has retrained none of the same snapshots.
Such a window reads one checkpoint for each other model of its label (not measured).
