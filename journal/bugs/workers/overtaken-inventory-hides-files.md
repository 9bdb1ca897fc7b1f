# A delayed inventory replaced a newer one

Found by a model that wrote none of the code, testing rounds. A one-way partition held a worker's first, empty inventory on its direct connection,
while the next one passed through its relay. The retrain stayed `delayed`, with "No such file or directory" for a directory that existed.

**Cause.** The leader applied inventories in their order of arrival, and a worker sends one only after a change. So it was with fingerprint reports.

**Fix.** Both have a `sequence_number`, and `Drivers` drops one that a later one has overtaken. A disconnection resets the numbers, since the next process starts again.

**Test.** `tests/nodes/coordinator/test_worker_events.py`, for every order of arrival.

**Cost.** One more field. A worker or relay of release 0.5.0 omits it, and such a message is applied as it arrives.
