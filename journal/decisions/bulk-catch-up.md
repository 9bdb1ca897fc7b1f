# Catching up with a year of entries

## Problem

An emptied replica [took about a minute](../bugs/consensus/recovery-grows-with-history.md) for a year of one hourly model: 35,040 entries of 14 kB,
and 8,760 outcome files. The target is 10 s, with every entry on disk before it votes.

## Options

Writing and renaming 3,600 such files took 0.4 s without a sync, 2.8 s with 16 threads of `fsync`, 1.2 to 1.5 s if the writeback
of all starts first, and 0.5 and 3.4 s with `syncfs`, which also waits for other writers.

Seconds from the start of the process to `/readyz`, with three replicas on four cores and a disk that other jobs used:

| Change, each with the previous ones | Runs | Load average |
|---|---|---|
| Fetch during the write, and one `syncfs` for a batch | 12.8, 17.7, 12.8, 13.4 | 15 |
| The sender decodes nothing; fewer system calls for a file | 16.7, 14.6, 17.4 | 19 |
| One file for a batch, unpacked after the replica is ready | 8.8, 8.5, 24.5 | 32 |

I first blamed the sender, whose share did fall from 7.4 to 4.1 s. But the receiver spent over 4 s of CPU time on creating files,
and as long again waiting. The direct system calls gained nothing, and were removed.

At a load average near 50, the result took 10.0, 14.4 and 16.2 s, and the former code 88.8 s between the last two. The replica's
CPU time fell from 87 s to between 9 and 12 s. **Only two of six runs met the target**, and an idle machine was not measured.

| Rejected | Why |
|---|---|
| Keep the packs for good | Every tool and repair would need a second stored format. Now only `read_entry_data` knows of them |
| Defer the entries that a majority holds | The outcomes derive from all entries, so the replica could not lead or answer |

The work still grows with the history, and the outcome files are a third of the writer's time. A gap of under 1,000 entries gets no
pack. `tests/storage/test_bulk_catch_up.py` covers a restart before the unpacking, and damaged packs.

At a load average near 6, the unchanged code took 4.9, 5.2 and 5.6 s (`python -m benchmarks.replica_catch_up`, 418 MB).
