# A leader omitted a worker that only its peers reached

Found by a model that wrote none of the code, testing known faults. The model in service kept a coverage of 11 in 12
files, although two replicas reached the missing worker.

**Cause.** The leader compared its worker count with its peers' only while a retrain was delayed. With 90% coverage,
none is.

**Fix.** It always compares them. It resigns after 3 s with fewer workers if a retrain is delayed or a model in service
is partial, and otherwise after 30 s, by when the peers' connections to a dead worker have timed out. The next leader
repeats the partial retrain.

**Test.** `tests/nodes/coordinator/test_handover.py`.

**Cost.** One request to each peer every second, and an election. A retrain that starts within 30 s of the cut may first
publish a partial model.
