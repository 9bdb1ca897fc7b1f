# A leader that lost only large packets to a site did not hand over

Found by a model that wrote none of the code, testing the core. The path between the leader and one site dropped packets above 1,400 bytes.
Both followers reached that site, but after 120 s the retrain was `delayed` at 50% under the same leader.

**Cause.** The handover compared open connections. Handshakes and heartbeats are small enough to keep or restore one; that is inferred from the code.

**Fix.** If a retrain is delayed below its minimum coverage, and finds a connected worker silent over 30 probes, the leader resigns to a peer that
reaches the same workers. A stopped process is disconnected sooner than that. A reconnection does not reset the count, unless 15 probes without a silence follow.

**Test.** `test_leader_resigns_if_a_connected_worker_stays_silent` in `tests/nodes/coordinator/test_handover.py`.

**Cost.** A handover that does not help if every replica has that fault; the terms then double, as for any such handover. A site that the
minimum coverage does not need, or whose inventories are lost too, still causes no handover.
