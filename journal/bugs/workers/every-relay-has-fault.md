# A retrain waits 20 to 25 s if every relay of a site has stalled connections to the leader

**Open. Found by** a model that wrote none of the code, holding random links of relays. Four retrains took 18 to 29 s, although the workers could reach the
leader directly. All published complete models.

Another model measured one retrain for each fault, with two relays and three workers. A proxy held the traffic, so TCP still acknowledged it.

| Fault | Seconds |
|---|---|
| One relay's links to the leader are held | 1.4 |
| Both relays are paused | 5.3 |
| Both relays' links to the workers are held | 5.2 |
| One is paused, and the other's links to the leader are held | 6.4 |
| Both relays' links to every replica are held | 20.2 |
| One receives nothing from the workers, and the other's traffic to the leader is held | 23.9 |
| Both relays' links to the leader are held | 25.0 |

**Cause**, from the code, for the cases in which both relays keep their workers. A worker with two connected relays has no connection to a replica.
The leader announces a stall only over a standby path, and both paths are stalled. The relays release their workers after their heartbeat timeout of 20 s.
The cause of the mixed case of 23.9 s was not traced.

**Rejected on paper.**

- Counting a suspected link as absent in `Dialer._needs_fallback` does not help there. The relays answer the worker, so it suspects neither link.
  It would also make a whole site dial every replica at each brief suspicion of one relay.
- With a permanent direct connection, a stall that the leader announces there makes the worker suspect both relays. One relay's stall could then move the site to direct paths.
- A relay could release its workers once all its links to the leader are suspected. A pause of the leader looks the same, and would disconnect every worker.

**Test.** `tests/nodes/transport/test_stalled_relays.py` is an expected failure.

**Closed** by [lost-site.md](../../decisions/lost-site.md).
