# The penalty sweep and held-out metrics

A sweep had to be scripted, and `--holdout-fraction` withheld rows without reporting on them.

## Where the sweep runs

The options were a new kind of retrain inside the coordinator, and a client that submits ordinary candidates. We chose
the client: failover, priority, audit and `promote` already work for candidates, and an interrupted sweep resumes because
equal settings name the same retrain. Local data uses the same loop on a temporary cluster.

Scores come only from the workers that answer the last round, so a straggler would give two candidates different rows.
The sweep therefore sets `minimum_coverage = 1`.

## Its cost is Hessians

Rounds with a new Hessian for `l2` = 1e-1 ... 1e-8, in memory, on 8 shards of 20,000 x 40:

| Reference | Order | Shuffled | Regional | Shuffled, `l1` = 1e-4 |
|---|---|---|---|---|
| None | Strongest first | 20 | 20 | 17 |
| The previous candidate's | Strongest first | 13 | 16 | 11 |
| The previous candidate's | Weakest first | 15 | 18 | 13 |
| The published model's (`l2` = 1e-6) | Strongest first | 14 | 15 | 12 |
| The published model's | Weakest first | 12 | 14 | 11 |

We expected to need a second checkpoint in the coordinator for the neighbour's reference. The published model's, which a
candidate already gets, is as good. So a sweep on a cluster starts next to the published model, and a local sweep starts
from the strongest penalty and publishes on its private cluster. A model with no published version gets no reference.

Eight is the floor, because each retrain verifies convergence with a Hessian of its own. At 2M x 100 on 4 cores that is
0.5 s of a 0.6 s candidate. The sweep took 7.0 to 8.0 s: 2.5 to 3.5 times a cold retrain of the loaded hour, but 3.2 to
5.5 times the warm retrain of a new hour, which has one Hessian. Carrying the certificate between retrains of the same
splits would remove most of that; it is not built.

## Three faults that comparing with scikit-learn found

The gate's statistics were good enough for its 1% threshold, and wrong as a report.

| Fault | Effect | Fix |
|---|---|---|
| A worker without held-out rows scored its training rows | 200 training rows were reported as held out | The task says which rows to score |
| A worker's statistics were scaled by its training weight | Log-loss 0.5042 for 0.5032 | One unit of weight for all workers |
| 64 uniform bins of width 0.15 | AUC 0.599 for 0.670 at `l2` = 10 | 512 bins on an arcsinh scale, for held-out rows only |

## AUC in `evaluate`

Sorting every score needs memory for every row, and fixed bins fail as above. The histogram keys each margin by its
float64 bits, and drops low bits only when there are more than 2^20 keys. That is exact for small data, and independent
of the rows' order and scale. 1.5M rows peaked at 237 MB, and 12M rows at 285 MB.
