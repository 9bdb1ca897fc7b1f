# A worker whose clock had been ahead kept its name against its successor

Found by a model that wrote none of the code, testing rounds, workers and relays.

**Symptom.** A designated worker started with its clock 1 h ahead. Its successor on a corrected disk was refused, and the earlier disk's
rows were published.

**Cause.** Hubs ordered two processes of one name by their wall-clock start times.

**Fix.** A worker states its age by its monotonic clock at each handshake, and a relay adds the time since. Wall clocks decide only between
starts within 1 s, on which hubs could otherwise disagree, and for nodes of release 0.5.0.

**Incomplete at first.** The reproduction still failed in one run, when both processes started within that second (inferred). Wall clocks now decide
only if they too put the starts within 2 s.

**Tests.** `test_later_process_takes_the_name_from_one_whose_clock_was_ahead` in `tests/nodes/transport/test_names.py`.

**Cost.** One optional query parameter, and one optional field of `WorkerJoined`.
