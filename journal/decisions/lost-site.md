# A lost site, a lost mount and stalled relays

## The problem

With `site_partition` or `site_roots`, a lost site delayed every hour, even if the others could read its files. A leader without its mount
published nothing while it kept its lease. So did [one that reached too few rows](../bugs/consensus/handover-prefers-workers-to-rows.md), and
[stalled relays](../bugs/workers/every-relay-has-fault.md) cost 20 to 30 s.

## Other sites read the files

`snapshots.site_readers` adds readers to a site's files, which they take after their own. The alternative was to add them only while the site is down.
That needs a threshold, since one surviving worker of 200 keeps a site up. The price is some traffic between sites in a healthy, uneven hour. It was not measured.

## Suspension

| Where the site's rows are omitted | Verdict |
|---|---|
| In the scheduler, as excluded splits outside the denominator | Rejected on paper: a lost root cannot be listed, and the audit of P3 would need a second rule |
| In the listing | Chosen. Coverage, records and the audit work on the smaller catalog |

The price is that every snapshot's key changes, which had three consequences.

- The gate judges the older snapshots again. That is safe. The site's shares are [stored separately](../bugs/validation/suspension-retires-site.md) until it is resumed.
- A published hour looked corrected, and would have been replaced by a model of fewer rows. `FileSet.is_restriction_of` prevents that.
- Yesterday's files under a recurring name looked new. The record now keeps a key for each site.

A manifest without file names does not say which shards have a suspended site's rows. The first version kept such a shard as missing data, which blocked
the coverage. A marked snapshot's listing now decides. Files that only workers' disks define have no site, so the command refuses such a deployment.

## Handover

Replicas report hashes of their workers' names, and on request which roots show a directory. Roots take precedence, or a replica with more workers and no
mount would take the leadership back. They are probed only while a listing fails, a schedule finds nothing, or a handover is pending.

No follower knows a worker's rows. But a replica with enough of them has a worker that every failing leader lacks, so a leader below its coverage passes
the leadership on in cyclic order to the next replica with such a worker. A mount that is stale, and still shows old snapshots, is not detected.
The expected failure in `test_handover.py` passed only counts; its successor has the same name, and passes sets of workers.

## Stalled relays

A relay sends a probe on each upstream link four times a second, so that receipts show a stall even between retrains. It then tells its workers, and closes nothing.
A paused leader looks the same, so it stays quiet if a follower has not seen the lease renewed. A worker dials the replicas only if all its relays are suspected.

## Result

Three sites with two workers each, TLS, back-to-back retrains of a three-hour window that take about 1 s, and 8 clients reading every 0.1 s, on three cores of a
busy machine. Each event follows a submission, and was run once. Every model had a gap of at most 1e-8 on the rows that it declares.

| Event | Longest gap in reads, s | In publication, s |
|---|---|---|
| A site with the leader and another of 5 replicas is killed; `site_readers` | 0.3 | 1.7 |
| The same, frozen | 3.3 (6.2) | 4.5 (6.6) |
| Killed, and suspended at once | 0.8 | 4.0 |
| Frozen, and suspended at once | 3.2 (6.2) | 7.3 (12.9) |
| The leader's mount is empty | 0.3 | 2.9 |
| The leader reaches the most workers, and two thirds of the rows | 0.3 | 3.8 |
| Both relays of a site stall towards the leader | 0.4 | 1.7 |

The frozen cases first missed the 5 s for reads, with the figures in brackets. They were run again once the client held its polls with heartbeats.
The other rows precede that change.
