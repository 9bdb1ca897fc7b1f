# Storing and serving id models

## The problem

Every round was a version, kept for good. At 16 million ids, twenty versions an hour would be 34 TB a year, and one retrain's
records about 5 GB.

## Three lifetimes

| Data | Kept | Repaired and backed up |
|---|---|---|
| The last round's coefficient file | Until `model prune` | Yes |
| A round's record and checkpoint | As before | Yes |
| A round's vectors | Under `max_vector_bytes` | No |

**Checkpoints take version numbers.** Keeping them in the control documents would have left the numbers consecutive, but the
audit, the fencing and the round summaries all follow the chain of entries. Renewals already take a number and move no channel.

**Vectors have their own limit.** As ordinary dependencies they would have filled `max_record_bytes` in four hours, and so expired
every other model's records, and made each backup 20 GB. Deleting an ordinary blob also fails the commits in flight, which would repeat
an upload of 300 MB. No version requires a vector, so its deletion needs no such fence. A lost one costs a restart of the retrain, or the
replay of a round. A limit of 0 gives a temporary `train` its saving with no second option.

**Pruning is an entry.** The set of live files is then a function of the chain, which a replica can rebuild and the audit can check.
The first rule kept whatever is in service now. A delayed copy of the request could then remove a file that the original had kept.
The rule is now what was in a channel at the named version, which never changes.

## Downloads

The route is by digest, because version numbers can name other models after a restore.

`sendfile` was the plan, but TLS rules it out and uvloop lacks it. aiohttp's `FileResponse` then reads through the thread pool that commits
use, and every download writes in each iteration of the event loop. `FileSender` writes one chunk in each iteration.

1,000 downloads of 64 MB over TLS from three replicas. One run each, with the readers, which discard the ciphertext, on the same three cores:

| | Wall time | CPU seconds of a replica | Another request: median, maximum |
|---|---|---|---|
| `FileResponse` | 39.8 s | 28 to 31 | 1.24 s, 2.62 s |
| `FileSender` | 34.4 s | 19 to 24 | 0.016 s, 0.16 s |

The target of 30 s is missed here. With a core of its own, a replica would take about 24 s, at 7 Gbit/s; that is a projection.
Ranges are not supported.
