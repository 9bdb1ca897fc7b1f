# One damaged entry on the last disk blocked the rebuild of every model

**Found by** the model that added `--skip-damaged`. A flipped bit in any file of `history/versions` failed `backup` with that option too.

**Cause.** Entries form a hash chain, and a replica's catch-up and the audit need every link.

**Fix.** `backup --skip-damaged` writes a new chain. A damaged entry becomes a placeholder with `is_lost`, which answers 404. Each later entry keeps
its number and model, and its own change of state is applied to the new parent. A renewal takes the place of its lost publication, because it has the
same model. If a lost version may have been a publication, `restore` republishes the models above it, so that readers do not go back.

A corrupt `state` was derived from the entries up to the first damaged one, which would have cut the history there. It now reaches the last file.

`restore` never skips an entry, and its error names the `backup` command. Otherwise two copies of one backup could give two histories.

**Rejected.** A placeholder that claims the lost entry's digest keeps the chain, but lets two replicas serve different models under one head.

**Test.** `tests/storage/test_damaged_entries.py`: seeded damage to up to five entries, and the audit of a real history without each entry in turn.

**Cost.** Entries have one more field. The model of a lost entry is not taken from its record, even if that is retained. The loss of the newest
renewal can cost the gate's baseline, which the report then lists.
