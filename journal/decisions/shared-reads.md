# Concurrent retrains share one read

Retrains ran in sequence, and each read the files again. One exchange for all models would make each wait for the others' missing data.
So each retrain keeps its own state machine in a *slot*, the schedulers prefer the same workers, and one load gives each model a view of shared tiles.

`benchmarks.many_models`, 1.5M x 400, 3 workers at 100 MB/s, warm, one run each on a shared machine:

| Models | Seconds | First model | Reads | RSS, MB |
|---|---|---|---|---|
| 1 | 9.7 | 9.7 | 1.05 | 1,705 |
| 8, with backups on workers that other models keep busy | 15.8 | 11.0 | 1.51 | 2,394 |
| 8, without them, and with slower timers | 12.9 | 10.2 | 1.15 | 2,204 |

Gaps were checked in the first run, and for three models of the second: at most 2.5e-9. A randomized test found that two slots could
adopt one split and count its rows twice; `get_split` now claims it. A fused pass over each tile is not built.

## From the page cache

Eight models took 3.9 to 5.1 times one model's time on an idle machine, and the first of them 1.7 to 2.8 times its time alone (`edaf408`, three runs).
A worker's profile had 20% in Hessians, 18% in each view's column moments, 17% in gradients, 10% in decoding and 9% in the views' labels and filters.

| Change | Result |
|---|---|
| The moments compare float32 cells with the extremes so far, and recompute those only if one is outside | 1.16 to 0.82 ns a cell |
| Sharing the moments of views with equal weights | Not built: the sum over a label's clicks still touches most cache lines |
| Publishing the first model's chunk before the other views are built | Not built. It would remove the 9% from that model's path, which is as long as the decoding |

Beyond memory, eight models divide the memory for summaries. With 19,000 rows in memory for each feature and model, they took 4.4 reads warm, and one model 1.03.

## Priority beyond memory

With 72M x 20 rows, the first of eight models took 297 s cold, against 37 s alone. A shared chunk's memory is free only once every member has summarized it,
so that model ran at the pace of all eight. A load that makes summaries now serves no lower priority. One run each, side by side, with 8M x 20 on 2 workers of 130 MB:

| Warm hour | First model, s | Last model, s | Reads |
|---|---|---|---|
| One model | 10.2 | | 1.00 |
| Eight, all sharing | 42.2 | 79.0 | 3.56 |
| Eight, the first reading by itself. Chosen | 19.1 | 76.9 | 4.35 |

The cold hour was alike. The further read costs the others no time here, because their summaries bound it. Equal priorities still share one read.

## Verified files

A load that must be verified [serves one model](../bugs/copies/shared-load-failure-misses-a-member.md), and tiles are [never widened](../bugs/copies/rejected-columns-stay-in-shared-tiles.md).
Further models take the verified tiles, and read the blocks of up to 4 MiB around their labels and filters. Those blocks are most of the extra reads (inferred).

`benchmarks.many_models` on local files, with a manifest written first, and with `--data-directory` added to the workers for the copies. Two workers and a replica shared three cores
of a machine with a load average near 45. One warm hour each, as reads and seconds:

| Data | Storage | Models | 3fc2f09b | Now |
|---|---|---|---|---|
| 400,000 x 400, 4 files | No verification | 1 | 1.01, 3.0 | 1.01, 3.2 |
| | | 8 | 1.08, 10.6 | 1.05, 11.3 |
| | Manifest | 1 | 1.02, 3.2 | 1.02, 3.1 |
| | | 8 | 1.49, 10.7 | 2.99, 11.9 |
| | Copies | 1 | 1.01, 3.3 | 1.02, 2.9 |
| | | 8 | 1.29, 11.7 | 3.40, 11.4 |
| 600,000 x 100, 24 files | No verification | 8 | 1.03, 3.3 | 1.38, 3.1 |
| | Manifest | 8 | 2.09, 3.1 | 6.26, 3.8 |
| | Copies | 8 | 1.63, 3.7 | 6.32, 3.8 |

The first model has every feature here. If none has, or if the rows exceed memory, each model of verified files reads all its columns itself. That was not measured.
