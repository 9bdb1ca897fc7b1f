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
