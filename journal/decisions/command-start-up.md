# Start-up and shutdown of `train`

## Problem

`train` is timed as a whole command. In the first working version, 2M x 100 in 16 files on 16 cores took 2.8 and 3.0 s, of
which the six rounds were 0.8 s. 2M x 400 took 5.5 s. 1,000 workers with 3 replicas took 30.6 s, and the log showed that
20 s of it passed before the last worker had loaded its 1,500 rows.

All figures here come from a 32-core virtual machine that other jobs were using, at load averages of 13 to 220. Variants
were run alternately. Wall times varied by up to 2x between runs of one variant, so small differences are not
established. `benchmarks/scaling.py` repeats the whole-command cases and checks each model.

## The critical path

The command starts two launchers first, and lists files, issues credentials and builds the manifest while they import. The
replica is then leading before the workers exist, and workers load their shard without waiting for the retrain. What remains
serial is the workers' launcher, then loading, then the rounds. CPU seconds of that launcher, in the least disturbed of
four runs:

| Interpreter and configuration | aiohttp | NumPy | scipy.linalg | pyarrow | llvmlite | Own modules | Kernel compilation | Total |
|---|---|---|---|---|---|---|---|---|
| 0.09 | 0.11 | 0.05 | 0.14 | 0.07 | 0.03 | 0.05 | 0.14 | 0.68 |

## Changes, each by itself

"Tiny" is 2 shards of 1,000 rows, so it is nearly all start-up. Wall times are medians.

| Change | Before | After | Kept |
|---|---|---|---|
| Cached bytecode. `PYTHONDONTWRITEBYTECODE` was set and the installer had compiled nothing | worker imports 4.5 s | 0.8 s | Yes: `make` unsets the variable |
| No NumPy in the command before the launchers start. It came in through the settings module | 75 ms of a 173 ms import | none | Yes, with a test |
| One BLAS thread in the command itself. Its idle pool spun | tiny: 4.3 s of CPU, 1.79 s | 2.6 s of CPU, 1.49 s | Yes |
| One launcher for each 128 workers | 1,000 workers: 27.4 and 30.9 s | 10.7 and 21.5 s | Yes |
| Arrow's system allocator | 1,000 workers: 10.7 and 21.5 s. 2M x 100: 2.92 s, and 2.68 s in a later series | 10.8 and 16.7 s. 2.70 s, and 2.76 s | Yes, on the profile below; the times show no clear gain |
| Huge pages off in Arrow's mimalloc, instead | 1,000 workers: 10.7 and 21.5 s | 12.3 and 15.2 s | No: no better, and not an Arrow setting |
| aiohttp imported without the system's CA bundle | 73 ms in `aiohttp.connector`; tiny: 1.79 s | tiny: 1.73 s | Yes |
| Kernel compilation in a thread, during the imports | tiny: 1.73 s. 2M x 100: 2.76 s | 1.66 s. 2.51 s | Yes |
| `gc.freeze()` before the command exits | tiny: 1.73 s | 1.43 s; the fastest runs differ by only 0.05 s | Yes |
| A blocking wait for the launchers. `Popen.wait` with a timeout polls at up to 50 ms | not measured | | Yes |
| Threads in proportion to shard size, on Zipf-sized shards | 2.74, 2.68, 4.59 s | 2.86, 2.49, 4.47 s | Yes, unproven: no core was idle in any series |

## Why 1,000 workers started slowly

The first guess was that the children's start-up work starved the launcher. But 1,000 forks whose children only blocked
also took 9.1 s. `perf` put 37% in copying page tables and 27% in the kernel's reverse-mapping trees, with 673 mappings and
70 MB of private memory in the launcher. Independent launchers fork in parallel and have their own trees for anonymous
memory. In the whole run, 30% of the samples were the kernel clearing huge pages for Arrow's mimalloc, in workers whose
shards hold 600 kB.

## Traps

- `warm_up_kernels` limits BLAS through threadpoolctl, which calls back into Python while it holds the loader's lock. An
  import in another thread holds the GIL and needs that lock. The limit is therefore set before the thread starts. This was
  found by reading; the deadlock was not observed.
- Setting `SSL_CERT_FILE` for the whole launcher would also have emptied pyarrow's CA bundle for object stores. It is set
  only while aiohttp is imported.

## Not tried

Replacing scipy.linalg, the largest import, with direct LAPACK calls. Most of its time goes to NumPy submodules that it
loads and that the workers never use.

## A second pass, after the scheduler was added

`strace` showed that the critical path had moved to the replica's launcher, which opens 896 modules against the workers'
680. The workers then dialled a port on which nothing listened yet, and had backed off to 200 ms. A tiny run made 96 syncs.

Medians of six alternating tiny runs, at a load average near 1,000, so only the larger differences are established. Each
row includes those above it. Release 0.2.0 took 1.81 s in the same series.

| Change | Wall | Worst run |
|---|---|---|
| Before | 2.11 s | 2.24 s |
| No syncs in a replica whose state is temporary | 1.93 s | 2.01 s |
| Workers are forked after the replica | 1.88 s | 2.02 s |
| SciPy's import skips `numpy.f2py`, `numpy.testing` and five more | 1.78 s | 1.94 s |

`TMPDIR=/dev/shm` gave 1.36 s against 1.60 s, but a container's `/dev/shm` is too small for the parts of a CSV file.

At 2M x 100 the first round took 1.0 s against 0.6 s in 0.2.0. Clearing new pages was 31% of the samples of a float64 run,
and each decoding thread faults in a 16 MiB read buffer. Tasks of a quarter of the size, for local files with read-ahead,
gave 0.66 and 0.55 s against 0.99 and 1.00 s in the adjacent runs. Four workers instead of eight used less processor time
in most series, but the wall times were inconclusive, and CSV was not tried, so the default stays.

The whole command on 2M x 100, median of three while other jobs saturated the cores, before that last change: generated
4.8 s, dictionary 5.2 s, float64 6.8 s, one file 3.8 s. The load changed between these series. The goals of 6x and 3x glum
were not shown. Imports alone take about 0.8 s. Not tried: forking the launchers from the command, which would skip about
0.14 s of repeated imports, but would give every node the command line of `train`.

At a load average of 1,500, the final code took 4.98, 4.18 and 4.13 s on 2M x 400, against 0.2.0's 6.45, 5.26 and 4.81 s.
It took 4.17 and 6.44 s against glum's 28.7 and 31.3 s, and on 2M x 100 3.35 and 2.10 s against 6.4 and 6.2 s. The load
slows glum more, so these ratios overstate the gain.

## The other commands

Seconds, single runs on three cores of that busy machine. Small is 2,000 x 5 and large is 200,000 x 400. The histories have six versions.

| | generate | manifest | sweep of 3 | evaluate | predict | audit | backup | restore |
|---|---|---|---|---|---|---|---|---|
| Small | 1.35 | 0.56 | 2.38 | 0.53 | 0.54 | 0.74 | 0.44 | 0.72 |
| Large | 2.07 | 0.57 | 4.84 | 1.30 | 1.28 | 0.97 | 0.58 | 0.59 |

`status` took 0.22 s with four workers. The estimator's grid search took 2.08, 0.64 and 0.53 s, against scikit-learn's 1.40, 0.39 and 2.03 s.

The worst was the skops export of 1,900 categories: 12.0 s and 37.8 MB, against 6.8 s for five numeric features. skops
writes a JSON node for each item of a list or an object array. Arrays of text gave 27.3 MB and 7.1 s of user time. Most
of the rest was the placeholder categories, saved twice; without them it is 3.0 MB and 5.2 s of user time.
