# Windows skipped a snapshot after the cause of its failure had been repaired

A model that wrote none of the code found it, testing retrains. A retrain failed for conflicting copies, or for a missing
manifest. After the repair, later windows still skipped its snapshot. Reading the code for the same mistake showed two more cases:

- A snapshot was rejected or skipped while some of its data was unreadable, and that verdict outlasted the outage.
- With a root that has only markers, a rejected snapshot stayed excluded after it was rewritten on the workers' disks.

**Cause.** A verdict's key covers the root's listing and some settings. These verdicts also depended on the workers, on their
copies, on the manifest or on the window's other snapshots.

**Fix.** A stored verdict excludes a snapshot in advance only if it rests on all of its rows, and the key covers those rows.
That is a verdict of the gate, or the lack of a label. Any other failure only marks the snapshot.
The next window tries it, and replaces it by the next older one if it is damaged again, or if
the window fails on an input error that names no shard. That holds for the failures that earlier releases stored too.

**Rejected.** Storing nothing would let one hour without a manifest fail every window that contains it. A corrupt file is
not safe to store either, since it can be restored with its size and modification time. The first version stored no failure in
advance. An empty snapshot then kept its position, which `test_window_skips_the_snapshots_that_are_empty_or_were_refused` showed.

**Tests.** `tests/nodes/coordinator/test_repaired_snapshots.py` and `tests/validation/test_partial_verdicts.py`.

**Cost.** While an unrepaired snapshot is in the window, each retrain restarts without it. A rejected snapshot whose verdict is
not stored shortens the window instead of being replaced. Not measured.
