# The baseline commit

**`0f47ec4bbf2994e267f6b808e046905cfbd38e81`** is the first commit at which the main job works. In a fresh clone with no
etcd installed, `make demo` starts 3 replicas and 8 workers, publishes two converged retrains, reads the model over HTTP
and passes `audit`; `train` converges too. At its parent, `2fde1fa`, both fail to start the coordinator. My first guess
was the next commit, `54bc4cd`, which also works.

It is a baseline for speed, not a commit at which every requirement of the main job had been shown. It has the tests of
`train`, `cluster up` and `audit`. These came later:

| Evidence | Commit |
|---|---|
| Bad input in the readers | `8b6a43e` |
| Property tests, 200 workers by determinantal rounds, tempering, the step error plot | `8c17736` |
| The demo's cleanup | `23efc07` |
| A test for each promise on a running cluster, and the second recomputation | `a3d7ccb` |

The a9a data set and the installation from a wheel or a git URL were not checked at this commit.

## Against `82c0c20`

The whole `train` command on 16 of 32 idle vCPUs, alternately, with compiled kernels in the cache. Both reported
convergence; only the newer commit's gap was checked independently.

| Data | Baseline, seconds | `82c0c20`, seconds |
|---|---|---|
| 2M x 100 | 2.38, 2.19, 2.27 | 1.58, 1.55, 1.54 |
| 2M x 400 | 6.73, 5.87, 5.37 | 4.09, 3.85, 3.78 |
