# The queue and backups on 800 machines

## Method

One run of `benchmarks/deployment`, seed 13, default settings. 800 workers with 2 vCPUs, 8 GB and 2.5M x 400 regional rows each;
5 replicas with 4 vCPUs; 4 relays with 2 vCPUs in each of 4 sites, which were 80 to 200 ms apart. Each of the 20,000 files was on
two machines and out of the page cache, and the leader had only a manifest. Processors differed by up to a factor of 2, and the
network ran on the machines' own cores. The disks read over 1 GB/s, so their hosts probably cache them.

The first three retrains ran `2602e7e`. The replicas were then restarted on `74d3306`, whose only change is described below.

| Retrain | Seconds | Rounds | Last worker starts to read | Gap |
|---|---|---|---|---|
| Cold | 26.2 | 7, of which 5 pooled | 0.67 | 6e-15 |
| Warm, `2602e7e` | 12.3, 13.5 | 3 | 0.65, 0.64 | 8e-11 |
| Warm, the first of a restarted leader | 10.7 | 3 | 0.67 | 9e-11 |
| Warm | 8.9 | 3 | 0.85 | 8e-11 |
| Warm, `--curvature pooled` | 9.2 | 3 | 0.61 | 3e-12 |
| 2% of the parts delayed, 8 machines dead, 8 slow, the leader frozen | 18.9, 17.4, 18.6 | 3 | 0.86, 1.06, 1.28 | 1e-10 |
| A window of 76,800 files, all new | 30.7 | 6 | 0.73 | 6e-12 |
| The same with 1/24 new | 5.0, 5.2, 5.3 | 3 | 0.30, 0.34, 0.34 | 3e-11 |

The three faulty hours lacked 2, 1 and 1 files, exactly those whose two machines were dead. Their complete models followed 14 to
15 s after those machines' workers were started again, with gaps of at most 2e-10. No worker exceeded its limit of 6,027 MiB.

Only 307 machines had logged their sums for the window's gaps when the logs were collected. The other 493 machines' rows were
generated again on one machine and summed there. For three machines that had both, the sums agreed to 1e-9.

Starting the machines took 9 minutes, copying the installation 2.5, generating 16 TB about 1.5, and each collection of logs over 1.

## A slow leader makes more work for itself

The first warm hours took 12 to 13 s, against 7 on 200 machines. A worker was kept 6 files ahead, or 0.6 s, and the leader reacted
later than that. The worker's queue ran out, it sent a part of 30 KB, and each part delayed the leader further. One worker sent 11
messages with parts in round 1, repeats included. The leader rejected 2,561 and 3,903 repeats, and one commit took 3.9 s.

`benchmarks/leader_scale.py` had not shown this. Its workers do not preload, and take 4 s where these took 2.5.

The distance now grows with the pool beyond 400 workers, and the first deal adds it to whatever was preloaded, which is nearly
done by then. Repeats fell to 0 and 91, and the commit to 1.3 to 1.5 s. The price is a less adaptive queue: about 200 backups
instead of 23 to 75. Holding a part back while the leader's queue is not empty would remove the cause without that price. It
needs a change in the workers, which could not be restarted without losing their memory pages, and was not tried.

## Where the time goes

Seconds from the POST.

| | Warm | With faults | Window |
|---|---|---|---|
| The median worker has its allocation | 1.8 | 2.1 to 2.5 | 1.0 |
| It has the request of round 2 | 5.4 | 8.2 to 10.2 | 2.0 |
| The leader is frozen | | 9.6 to 11.3 | |
| It has the request of round 3 | 7.2 | 14.5 to 15.8 | 3.9 |
| The client has the model | 8.9 | 17.4 to 18.9 | 5.2 |

- **The leader's Python costs about 2 s in every retrain:** 0.4 s for the manifest, 0.7 s for the plan, and 0.3 s in each round.
  The window takes 3.2 s on 24 machines. The next step would be to schedule each site in its relay.
- **Under faults, round 1 waits for files whose only reader is slow,** and for the 5 s in which a dead reader may return.
  See [slow readers](../decisions/slow-readers.md).
- **A failover costs about 4 s.** In the hour that was traced, the election took 1.6 s, the request followed 1.4 s later, and
  the repeated round took 1.4 s although the workers answered from their caches.
- **A cold load spends most of its 11 s in page faults,** and each pooled round takes about 2 s. Faulting in pages when a worker
  starts was rejected: it does not know its share yet, and would take most of any machine that it runs on.

## A tenth of the machines

24 workers with 8M x 400 each, which is as much as their disks hold twice, and of which their memory holds 43%; commit `f7db905`.
A cold retrain took 79.2 s, with a gap of 1e-10: 9.1 s for the load, and 10.6 to 12.5 s for each of 6 rounds, in which the median
worker read 6 GB again. The peak was 197 MiB above the limit.

**A projection** for 80 workers with 25M rows, who read 33 GB first and 28 GB in each later round: 150 s warm, and 380 s cold. With
disks of 250 MiB/s it would be 340 s warm, and 770 s cold, which misses the deadline.
