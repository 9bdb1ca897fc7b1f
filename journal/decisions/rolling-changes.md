# Rotation and upgrades one node at a time, and the Helm chart

Since release 0.6.0, an upgrade stops all nodes: see [one release at a time](one-release-at-a-time.md).

## Problem

New credentials needed `init` and a restart of all nodes together, and each client failed until it had them. A worker of another
protocol version was refused, and nothing raised `cluster_version`.

## Rotation

Three phases: accept both, present the new, refuse the old. Nodes of consecutive phases accept each other.

| Option | Outcome |
|---|---|
| Two phases | Enough for the reader and operator tokens, but a node would present a certificate or peer token that another does not accept yet |
| Writing `reader.token` in the first phase | Scripts that read it would fail until the replicas restart. In the second phase, clients would need two changes. So the first phase writes `reader.next.token` |
| Reloading files without a restart | Not built: a second way to configure a node, while a rolling restart failed no read |
| Rotating the key that signs worker tokens | Not built. Worker credentials are revoked by name; a leak of `authority.json` still needs a full restart |

## Upgrades

A client offers a range of protocol versions, and the hub selects the highest common one. The path has the lowest version, so that an
earlier release still gets its refusal with the cause.

Each commit stores the larger of the head's `cluster_version` and the lowest one that the replicas support. An unreachable replica counts as 0,
because it may return with the old release. A separate task or an operator's command would be one more writer of the head. The cost is that
the last replica's upgrade ends the possibility of a rollback.

No next release exists. `tests/faults/harness/next_release.py` increments both numbers and changes no message, so
`test_mixed_versions.py` tests the negotiation and the order, but no translation between formats. Its first version did not patch the
processes that `audit` spawns for a long history, and that audit failed.

## Measurements

`python -m benchmarks.routine_changes`, four runs on 4 busy cores, each with about 14,000 reads of 190 publications: no read failed, and the
record and the audit showed no violation. The longest gap in reads was 0.3 to 0.4 s for a rotation of everything (18 restarts), and 0.3 s
for an upgrade. In publications it was 0.8 to 1.2 s and 0.9 to 1.4 s. Workers had no notice period in those runs.

## The chart

It parses `deployment.toml` for the replicas, the relays and the notice period. Values for them would declare each twice, and generating
the file would separate it from the certificates that `init` issues for the same names. Liveness uses `/healthz`: with `/readyz`, the loss of a
quorum would restart the replicas that can still serve unconfirmed reads. All pods of a StatefulSet have one template, so each replica mounts every
replica's key. They already share the peer token.
