# One importer for the state of earlier releases

**Problem.** Admission recognized an earlier release's retrain by recomputing its id, which covered file times, manifests and the other
models' labels. It tried up to 64 column subsets, and still let a repeated request undo a revert
([removed model](../bugs/control/removed-model-lets-repetition-undo-revert.md), [spanning retrain](../bugs/control/retrain-spanning-upgrade-is-repeated.md)).
The control state machine has no such branch, so four stored formats had to be converted.

## Options

| Option | Result |
|---|---|
| An offline command that needs an empty queue, as first designed | Not built. A request can wait for its snapshot indefinitely, so the queue need never be empty. It would also need a running etcd, and one more step after each restore |
| Replaying the old records as commands | Not built. Records expire and backups have none, and the new rules refuse some histories that the old ones allowed |
| **The first leader converts, and saves the result in one commit** | Chosen. `import_state` writes nothing, so the next leader repeats an interrupted import |

## Rules

- **The log decides what is in service.** The watermark is the highest logical time up to the last publication that an operator chose, or whose
  snapshot was neither its predecessor's nor newer. No id is recomputed. An unreadable entry counts as a decision, and the stored records supply the times before it.
- **Names resolve as those of a request.** A name that recurs, such as `hour-23`, gets the nearest due time with that name.
- **Records of one request become attempts.** An automatic follow-up that has not converged is dropped, and its id resolves to its retrain.
- **An alias has up to two steps:** from the id of the request to the id under which it ran, and from that to the stable id. With one step, the
  request's id would stop resolving once the retrain expires, because the log has only the second.
- **A queued retrain obeys the new rules.** A correction of a reverted hour that was queued without `allow_older` fails and names the option.
  Granting the permission was rejected: the old admission could have queued a repetition by mistake.
- **Settings that were not stored are not guessed into an id.** Such a record keeps its old id. A backup's cancellation is the exception, as it can only refuse a request.

## Wrong guesses and costs

- The archives `release_0_4` were written by 1497da8, before the release. In no archive did a revert stay in service or a retrain wait for its
  snapshot. `write_decisions.py` wrote new ones with each of the four released commits.
- The estimate was 350 lines. It has about 800, of which 260 declare and read the old formats.
- The first version took a sampling rate from the configured settings when a record had none. Rereading the code found it.
  It also lost the label of a model that had only candidates in a backup, which then became the other models' feature. Porting the old restore test found that.
- The first limit was 1,000 publications for each model. With 400 coefficients, one model took 0.97 to 0.99 s, and 8 models 11 to 16 s (three runs each, on busy cores).
  100 models with 50 publications each took 35 s (one run). These histories had one round for each retrain, which is the worst case, because each step back then
  resolves a partial entry. The limit is now 10,000 for all models together; it was not timed again.
- A misnamed snapshot such as `hour-999`, published and reverted long ago, leaves a watermark above the current hour. Lowering the watermark after a later
  publication was rejected: after a revert from hour 5 to 2 and a corrected hour 3, a retry of hour 5 would publish. The importer logs a warning instead.

## Tests

`tests/upgrade/test_decisions.py` upgrades each release's state directories, of 1 and 3 replicas, and its backup, on real processes. It failed for each of
five planted defects: no watermark, no rollback, no aliases, no schedule and no rates. A schedule with the recurring pattern `s-%S`, a pause and a revert was
also run once on each release and then upgraded. The revert held, and the resumed schedule published its next due time.

| Deleted | Successor in `tests/upgrade/` |
|---|---|
| `coordinator/test_legacy_reserved_columns.py`, the four tests of repetitions | The same names in `test_reserved_columns.py`, on archives of release 0.3.0 |
| Its three tests of corrections and of the error message | `test_every_correction_of_a_reverted_snapshot_needs_allow_older` |
| `test_rewritten_manifest_does_not_undo_the_revert_of_an_earlier_release` | That test, and `test_repeated_request_does_not_undo_the_revert` |
| `test_recovered_queue_does_not_replace_a_later_publication` | `test_store_that_is_behind_the_archive_repeats_nothing`. A current queue is stored under the log's head, and cannot lag it |
| `test_added_field_changes_the_id_only_when_it_is_set` | `test_id_of_a_request_is_stable_across_releases` |

**Reverts.** A revert, after the upgrade, to a model of release 0.2.0 or earlier at first recorded the sampling rate 1 for its snapshot, because that model does not state its rate.
`TrainedVersion.sampling` is now None for such a model, by the importer's own rule, and the recorded rate stays. Ignoring every rate of 1
would be wrong, because a later model does state it. `test_revert_keeps_the_imported_rate` covers entries of formats 2, 3 and 5.
