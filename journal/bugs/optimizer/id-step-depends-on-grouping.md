# An id model's step depended on how relays grouped the sums

**Found by** a model that compared the design with P5, which holds "whatever the arrival order".

**Symptom.** The answers of 12 workers were summed in 4 random groups, and each round was applied to the same parent state with four groupings. With 72,000 ids, the steps differed by
3e-8 of their norm in round 2, and by 2e-4 in round 12. The audit passed, because it starts from the recorded total.

**Cause.** Each relay rounded its sum to float32, and so did the leader whenever 512 MiB were pending. The workers' gradients cancel near the optimum, so that error grows relative to the step.

**Fix.** A partial sum carries the remainder of its rounding: a second float32 vector for each field, and a second float64 array for the heads and the Hessians.
The leader rounds the total once, and records it without remainders. In the same experiment, all 32 rounds of three problems had identical bits.

**Limits.** A pair of float32 values has 48 bits, so an id whose terms differ by a factor of over 2^24 can still differ in its last bit. None did.
Release 0.5.0 sends no remainders and ignores them, so beside its relay or its leader the steps vary as before. Workers are unchanged.
On real processes, a retrain converged in 9 rounds and passed the audit with a leader, a relay or workers of that release.
[The preconditioner's structure](id-structure-depends-on-grouping.md) still depends on the grouping.

**Rejected.** Rounding on the workers to a common fixed-point grid needs no further bytes. But 24 bits of the largest id's range give an error of about 3e-6 at 2 billion rows,
where the certificate needs a gradient below 6e-8 (computed, not run).

**Tests.** `tests/ids/test_arrival_order.py`, which compares the totals with `math.fsum`.

**Cost.** Stored records are unchanged. A hub accepts id sums of 8 GiB instead of 4 GiB, so that the same models fit. The table has the range of three alternating runs on one core of a loaded machine.
The sums were those of 25 workers with a third of 16 million ids each, and 8 relays. Nothing was measured between machines, where the leader's link limited
[a run at full size](../../measurements/full-size-ids.md): its plain rounds of 11 to 16 s received 0.6 to 0.8 GB, which will nearly double.

| | Before | After |
|---|---|---|
| A relay's sum in a plain round | 66 MB | 122 MB |
| The relay's addition | 0.28 to 0.38 s | 0.35 to 0.42 s |
| The leader's addition | 0.18 to 0.23 s | 0.32 to 0.38 s |
| A relay's addition of 25 coarse Hessians | 0.03 s | 0.28 to 0.34 s |
| A relay's upload in a whole retrain, with 4 real workers and 150,000 ids | 11.4 MB | 16.1 MB |
