# 16 million ids through throttled relays, and 48 hours beyond memory

A model that wrote none of the code ran these at `7f243d23`, with the unchanged programs as separate processes. Each result is of one run.
All processes shared 7 cores of one Xeon machine with 32 cores and 125 GB. **Other work shared the machine**, also on those 7 cores, and its load average was 17 to 78. The times are therefore rough.

## 16 million ids

**This does not replace a run on 100 machines.** It has 2.5 million rows instead of 2 billion, one replica, and no packet loss.
Its ids are uniform and independent, so it says nothing about the 40 rounds of [the run at full size](full-size-ids.md).

### Method

- **Data.** Two hours of 2,461,540 rows in 20 Parquet files, from one logistic model with 13 numeric and 26 id columns. Each of the 16,000,010 ids occurs 4 times in each hour.
- **Nodes.** One replica, and 4 sites with one relay each, over TLS. Every worker could read every file.
- **Settings.** The defaults of `detnewton init`, with the gate on. Because they shared a machine, workers had `--threads 1 --memory-limit 2GB`.
- **Links.** Each site reached the replica through its own loopback proxy, which limited the rate in each direction and added a round trip of 80, 120, 160 or 200 ms.
  Workers' direct connections shared that link. Connections within a site were not throttled.
- **Faults.** A tenth of the workers got SIGKILL 2 s after round 3 of each retrain, and were restarted only after it. In run B, one relay was also killed and restarted at once in round 7 of the warm retrain.
- **Gap.** A NumPy script without the product's code read the Parquet files and the published coefficient file. It minimized over the dense coefficients in float64,
  and added `‖g‖² / (2 id_l2)` of the ids' gradient there, which bounds the gap from above.
- **Memory.** `VmHWM`, read every 0.5 s. A warm peak includes the cold retrain, unless the node was restarted.

### Results

All four retrains were published in 10 rounds with coverage 1. `detnewton audit` replayed all 20 rounds of each run.

| | A, cold | A, warm | B, cold | B, warm |
|---|---|---|---|---|
| Workers, and those killed | 10, 1 | 10, 1 | 20, 2 | 20, 2 |
| A site's link | 40 MB/s | 40 MB/s | 10 MB/s | 10 MB/s |
| Seconds | 85 | 91 | 249 | 324 |
| Independent bound on the relative gap | 1.6e-7 | 1.8e-8 | 1.6e-7 | 1.8e-8 |
| The model's `gap_bound` | 6.1e-7 | 1.9e-7 | 6.1e-7 | 1.9e-7 |
| GB to the replica, and from it | 3.5, 3.1 | 3.5, 3.3 | 3.8, 3.1 | 3.8, 4.5 |

| Peak MB | Replica | Relays | Workers, in order; * was killed |
|---|---|---|---|
| A, cold | 2,444 | 1,286, 1,257, 1,085, 1,078 | 880*, 942, 931, 937, 1,166, 949, 939, 937, 1,130, 932 |
| A, warm | 2,851 | 1,514, 1,379, 1,223, 1,201 | 1,228, 1,279*, 1,244, 1,296, 1,640, 1,227, 1,251, 1,233, 1,424, 1,267 |
| B, cold | 2,806 | 1,242, 1,302, 1,219, 1,305 | 791*, 796, 788*, 801, 783, 914, 785, 909, 791, 803, 804, 802, 796, 800, 801, 801, 795, 811, 788, 786 |
| B, warm | 3,287 | 1,417, 1,438, 1,443, 1,441 | 853, 960*, 852, 948*, 973, 1,107, 964, 1,187, 965, 1,005, 968, 1,015, 969, 1,007, 963, 959, 969, 974, 973, 1,082 |

### The worse results

- **Workers did not return to the restarted relay.** In run B, its 5 workers stayed connected directly until the retrain ended. Rounds 8 to 10 took 46 s each, against 16 s in the cold retrain.
  It repeated twice with one site, 5 workers, 600,000 possible ids and 2 MB/s: 73 and 74 s, against 38 s without the restart. Release 0.5.0 returned to the relay within the round, and took 44 s.
  By the code, `_must_stay_active` ignores the relay's probes during a transfer, and consecutive rounds keep a slow link busy.
- **The warm start saved no round.** With 4 rows for each id, the previous hour says little about the next one's optimum.
- **The remainders of partial sums cost bytes and memory.** Run A at `5eeca016`, which lacks them, sent 3.1 GB to the replica in each retrain instead of 3.5 GB.
  Its replica peaked at 2,726 MB, and its largest relay at 1,462 MB. It took 77 and 91 s, and its gap was not checked. A relay here sums only 2 or 3 workers, so larger sites will differ more.
- The replica stored about 2.6 GB for each retrain.

## 48 consecutive hours beyond memory

### Method

One replica and two workers with one thread each ran 48 retrains without a restart or a fault, each as soon as the last had ended. An hour had 100,000 rows in 4 Parquet files.
The window was 12, and was full from the first retrain. Other settings were the defaults. After each retrain, a script read `VmHWM` and the bytes of the workers' read calls.
The bound is `--memory-limit` plus the 400 MB that [the manual](../../docs/data.md#memory) allows for libraries. These models' gaps were not checked independently.

### Results

Every hour was published, and **both workers stayed within the bound**.

| | Dense | Ids |
|---|---|---|
| Columns | 80 numeric | 4 numeric, 9 of 5,000 ids, and one of 8,000 ids of which 2,000 are new in each hour |
| The window in memory, computed from the manual | 444 MB | 127 MB, and 28 MB of ids on each worker |
| Each worker's limit, and its bound | 100 and 500 MB | 64 and 464 MB |
| The workers' peaks after hour 1 | 325 and 323 MB | 279 and 284 MB |
| After hour 12 | 342 and 331 MB | 289 and 292 MB |
| After hour 24 | 350 and 338 MB | 298 and 292 MB |
| After hour 48 | 366 and 356 MB | 298 and 293 MB |
| The replica's peak after hours 1 and 48 | 138 and 154 MB | 238 and 305 MB |
| Rounds | 3, and 4 in hour 1 | 8, and once each 9 and 10 |
| Seconds for a warm hour: median and maximum | 1.0 and 2.5 | 6.4 and 8.6 |
| MB read in a warm hour: median and maximum | 80 and 153 | 236 and 302 |

The dense peaks were still rising at hour 48, so a second run had 300 hours. Its workers peaked at 343 and 345 MB after hour 48, 355 and 352 MB after hour 200, and 356 and 354 MB after hour 300.
Its replica kept growing, from 154 MB at hour 48 to 171 MB at hour 300.

With limits this small, the allowance is most of the bound. An excess in proportion to the limit could pass here and fail on a large worker.
