# Writes that arrive late

Partly superseded: [the control state machine](control-state-machine.md) keeps the revisions, but has stable retrain ids and a watermark.

A revert was sent to a paused follower and repeated elsewhere. A newer hour was published, the follower resumed, and the
first copy replaced that hour. Release 0.1.0 had two defences. The client probed `/readyz` first, which only narrows the
window, and forwarded requests named the leader's epoch, which covers a paused leader but not a paused follower.

The same fault existed in every write: a late submission restarted a cancelled retrain, a late cancellation ended a
resubmitted one, and a late `PUT /v1/schedule` paused a resumed schedule. The options were compared by reasoning.

| Option | Assessment |
|---|---|
| Require a precondition on every write | Safe, but breaks every plain HTTP client, although a first submission undoes nothing |
| Idempotency keys | A copy that was never repeated is still applied at any later time, and the table of keys must expire |
| The receiver detects its own pause, and refuses what arrived during it | No client changes, but a proxy or the network can delay a request as well |
| Redirect a plain write to a URL with a precondition | `curl` and `urllib` do not follow a redirect of a POST by default |
| An optional precondition; without it, the request's content is its idempotency key | Chosen. It depends on no timing |

The precondition is one counter, `revision`. Each object records the revision of its last change, so a write conflicts
only with changes of its own object. The client already probed `/readyz`, so reading it adds no request.

The cost: a plain client that means to repeat a write (the second pause of a schedule, the resubmission of a cancelled
retrain) gets a 409 that names the parameter to add. A plain write that was never repeated has no key. It is dropped if
its client has closed the connection. A proxy can hide that, so one that would go back
[needs the precondition](../bugs/control/delayed-plain-revert-replaces-newer-model.md).

`tests/nodes/coordinator/test_write_sequences.py` holds random sequences of prompt, late, repeated and lost writes against a reference
model. With three of its calls adapted to release 0.3.0, 5 of its 6 seeds fail there. In seeds 1, 2, 4 and 5 a delayed submission
is accepted after an operator's publication, and in seed 3 the schedule submits after its pause. `test_write_sequences_with_expiry.py`
adds preloading, forgetting workers, resetting the schedule, writes without a revision, `chmod`, windows and records that expire.

## A published retrain that is no longer in service

`retrain --wait` reported success for a retrain whose model had been replaced.

| Option | Assessment |
|---|---|
| Always run it again | An outside scheduler that repeats last hour's command would undo a revert |
| Never run it again, and report the replacement | Restoring good files after bad ones would need a manual revert |
| Run it again if the same snapshot's retrain replaced it; otherwise report `replaced_by` and exit 1 | Chosen |

Restored files need no precondition: the leader reads the manifest when it handles the request, so even a late copy
trains on what is there now. A first version put the replacement into `reason`; that changed what 0.1.0's finished
retrains answer, which the upgrade test caught. A new state would have broken readers of the list of retrains.
