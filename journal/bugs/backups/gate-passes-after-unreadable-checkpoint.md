# One corrupt blob disabled the release gate

Found by a model that wrote none of the code, reviewing the code. On one replica, a flipped byte in the published
checkpoint's reference Hessian let an hour with a tenth of the clicks be published.

## Cause

The checkpoint was read together with its reference, and omitted if either was unreadable. The gate took an omitted or
undecodable checkpoint for a model's first retrain.

Two more paths had that effect. Any `OSError`, even a lack of descriptors, counted as a lost file, locally and in a peer's
answer. A revert to a version whose checkpoint had expired kept the withdrawn model's baseline, with the bad hour that an
override had accepted.

## Fix

The baseline no longer needs the reference. If the renewal's checkpoint is lost, that of the publication is used. If both
are, the retrain is rejected with the check `baseline`, and an override starts a new one.

A lack of descriptors or memory is an unavailable replica. After a revert without a checkpoint, the snapshots that do not
precede the reverted model's leave the baseline. If none remains, it counts as lost.

## Test

`tests/storage/test_gate_commands.py` on real processes, `tests/storage/test_baselines.py`, and
`test_lack_of_descriptors_is_not_taken_for_a_lost_file` in
`tests/storage/test_backup_sources.py`.

## Cost

After the loss of both checkpoints on every replica, or a revert to a model that is older than the whole baseline, one
override is needed.
