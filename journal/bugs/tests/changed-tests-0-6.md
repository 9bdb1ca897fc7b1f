# Tests that changed in release 0.6.0

A model that wrote none of the changes compared `tests/` and `testing/` with release 0.5.1. It listed the test functions that are gone, about 215, and read the differences of the remaining ones.
For each, the subject had to be gone by design, or the replacement had to be as strict. Deleted files of a deleted mechanism were judged mostly by their tests' names.

## The fault suite

No seed, timeout or episode count of an existing fault test has changed.

| Change | Verdict |
|---|---|
| The harness reassembles long submissions from their chunks | It records them as sent, before any fault. A counted part that it has not recorded violates P1, so a gap in the record fails the test. With every answer a payload, the checker found the planted double count of id sums |
| Faults apply to a long submission's offer | **Weaker, and repaired.** An offer that is not pushed passed every hold, because its chunks flow only after it. So `withhold submissions` did nothing to id answers in `test_transfers.py` and `long_run --ids`. The hold now sees a summary of the offer |
| The leader's messages above 128 KiB are no longer recorded | None occurs: the longest was 8.6 kB, in the workload of 400 shards. A missing request or allocation would be reported as a violation |
| The checker's split key has `keeps_row_groups` | It follows the stored format, and compares one more field |
| `test_encoded_workload[changes_encoding]` | An added case. The earlier one keeps its workload, and gains an assertion |
| `count_id_sums_twice` patches the accumulator | The same defect, still caught |
| `test_mixed_versions.py`, `test_frame_parser.py` | Rolling upgrades and cancellation frames are gone |
| `test_rejected_id_models.py` | An expected failure now passes |

## Restored

| Loss | Now |
|---|---|
| `test_relay_return.py` went with the deferred return. The rules for a second stall, an earlier round and the previous leader's relay still exist | Three tests of those rules |
| Two assertions of `test_file_watcher.py` said "not sealed" directly after the request, before anything was listed | They wait for a listing first |
| A standby as the only reader had truncated copies, and copies overwritten under their old time. Its successor had only replaced ones | `test_standby_failover.py` has all three. The seeded sequence of changes remains only beside a running designated worker |
| Nothing showed that the profile test's second file is read by Arrow | It asserts that |

## Gone with their subjects

| Subject | Tests | Successors |
|---|---|---|
| A recurring name's period from modification times, and votes on a clock's setback | `test_recurring_files`, `test_private_disk_cycles`, `test_renamed_cycles`, `test_published_files` and cases of other files | `test_stated_times` |
| Marker votes, delegated listings and the listing before a publication | `test_marker_check`, cases of `test_long_windows` and `test_file_watcher` | The marker's check beside each round, and follow-ups |
| Registrations, weak fingerprints and `trust_unverified_copies` | Both `test_registrations`, `test_size_verification`, the pool's agreement in `test_copy_check` | `test_shard_listings`, `test_shard_seals`, `test_shard_lister` |
| Nodes of 0.5.0 beside newer ones | `test_mixed_releases`, `test_mixed_release_requests`, `test_old_workers`, `test_negotiation` | Refusals of other versions |
| Predecessors in credentials | `test_empty_start`, one case of `test_rotation` | `test_bootstrap`, in which both expected failures pass |
| Chunked messages, their budget and the limit on a fallback's references | `test_receive_budget`, cases of `test_slow_transfers` and `test_standby_paths` | `tests/transfer`, on a virtual clock |
| A fixed number of S3 retries | Counts in `test_object_store` | Deadlines on a virtual clock |

## Assertions that follow a changed behaviour

- A correction under an unchanged marker arrives as a follow-up. So the simulation of shard disks compares a model with the final rows only if no file has changed since its seal.
- A repeated request gives up lost files, where `test_repeated_request_gives_up_no_lost_file` had asserted the opposite.
- A restore needs a majority of the disks, so `test_restored_cluster_keeps_its_schedule_paused` restores all three.
- The gate rejects a shifted column, which four tests had published. They now assert one rejection and one override.
- `test_each_due_time_fires_once_across_restarts_and_clock_jumps` has dated names. Its early retrain is superseded, and gets a second attempt.
- `test_window_reads_only_its_new_snapshot` allows one more read of the file that states the columns, because that file is now hashed.

## Races

| Race | Found by | Repair |
|---|---|---|
| A test rewrites the files of the model in service, and then judges a candidate against that model. If the listing after the publication comes second, a follow-up replaces the model | A patched leader that kept listing for 0.6 s. Of 162 cases that write after a publication, 6 failed | 17 tests call `stop_follow_ups` |
| An upgraded window of release 0.3 got a follow-up for unchanged files, because its attempt has no keys of older snapshots | A test that read the status over 1 s after the start | In the product: an imported attempt without a digest gets none |
| `test_descriptor_limit` recorded the ports of a worker that the status listed, but that had not reconnected | Two cores at a load of 100 | It waits for the state `connected` |
| `test_addresses` could share an earlier test's failing lookup | Reading | Each test has its own lookups |
| A process that outlived a change of the sources stored 39 kernels under the key of 41. Every later process then called a null address | A merge under a running test | In the product: the key includes the imported list of kernels |

The 152 tests of transfers, relays, striped uploads and addresses passed on one shared core while their process was stopped for over half of the time, in pauses of up to 0.8 s.
The retry tests with unseeded jitter passed 300 times.
With three runs of `test_transfers[ids]` on two cores, a retrain took up to 29 s of its limit of 60 s.

## The scripts of earlier bugs

Of 335 scripts, 322 pass once they run `detnewton bootstrap`. They ran on several commits, and none on the final one.

| Count | Result |
|---|---|
| 6 | The set-up uses a recurring name without a stated time, and is refused, as [the sealed manifest](../../decisions/sealed-manifest.md) lists |
| 1 | The correction arrives as a follow-up, as [holders](../../decisions/holders.md) lists. A copy that waits 8 s reads the corrected model |
| 1 | `repeated_local_hour` fails on release 0.5.1 too |
| 5 | They need `nft`, `polars` or an earlier release's command, which the machine lacked |
