# The optimizer of id models

## The problem

Millions of id coefficients must reach a certified gap of 1e-6 in at most 20 rounds warm and 30 cold, every exchange included.
A simulation had shown that L-BFGS needs over 100 rounds with a diagonal preconditioner, and 8 to 15 with a two-level one. But it was told
which columns are nested, allowed only chains, and divided the dense gradient by `l2`, which cannot certify raw counts.

## Data

All runs shared a loaded machine, so times are rough. Round counts are exact, and each is from one seed.

| Name | Rows | Summed id penalty |
|---|---|---|
| Criteo, Criteo weak | 100,000 real rows, 13 raw counts, 26 fields | 30, 3 |
| Weak | The simulation's generator: 1M rows, two chains, a hashed cross, 12 derived columns | 1 |
| Heavy | The same with 500 impressions in a row | 30 |

The constants were tuned on these. The generator of `testing/id_problems.py` was written afterwards.

## The preconditioner

Nesting, broken nesting and correlation became one rule: an id has a majority parent and a share. The coarse basis is defined in
the transformed variables, so its overlap with the fine level is diagonal, and needs no second factorization.

Rounds until certified, one change after another:

| Variant | Criteo | Criteo weak | Weak | Heavy warm | Heavy cold |
|---|---|---|---|---|---|
| Two-loop L-BFGS, each field's best link primary | 19 | 49 | 18 | 15 | 28 |
| Block BFGS | 22 | 50 or more | 21 | 17 | 32 |
| Fine level times 0.7 | 20 | 49 | 22 | 17 | 27 |
| (the same without secondary nodes) | 18 | 48 | 24 | 21 | 34 |
| Weak links secondary, and no second projection in coarse steps | 14 | 33 | 15 | 15 | 20 |
| (the same with two-loop L-BFGS) | 16 | 35 | 15 | 16 | 20 |
| (the same with 20 pairs instead of 8) | 14 | 32 | 15 | 15 | 20 |
| (the same with a link threshold of 0.37 instead of 0.15) | 15 | 27 | 14 | 14 | 20 |

The threshold is 0.3. Criteo weak crawled at a constant rate for 20 rounds. The first guess, outliers in the raw counts, was wrong: their logarithms
behaved alike. Lanczos on the preconditioned Hessian found an eigenvalue of 0.005: the intercept against a field of three ids.
A partial link had replaced that field's plain columns, so the direction had left the coarse basis. Weak links are therefore secondary.

Longer early steps, `(1 + 2v)^-1/2` for `1 / (1 + √v)`, cost up to two rounds. Heads only above 30 times the penalty took Criteo from 16 rounds to 26.
A fixed clip of 0.5 took 40 rounds where an id must cancel an offset of 20; doubling it after each short step, 20.
An intercept regression on each nested field changed nothing on this data, and was removed. That was wrong: with 1% broken nesting
on 20M rows, it takes a cold start from 20 rounds to 14. Three times the Hessian's sample gave 17.

## Determinantal averaging for the dense block

`python -m experiments.id_determinantal`: 200,000 shuffled rows on 8 workers. Rounds at summed penalties of 30 and 2:

| Dense block | No column derives from an id | One of four does |
|---|---|---|
| Pooled with the coarse columns | 9, 12 | 9, 12 |
| Exact, without the coupling | 9, 12 | 11, 19 |
| Determinantal average | 9, 12 | 11, 19 |

It can supply the step: it equals the exact block. But local dense steps lack the coupling to the ids, which costs rounds, and they would save
only 0.6 MB at 400 features, beside a coarse Hessian of at least 9 MB. So id models pool.

## The certificate

| Option | Result |
|---|---|
| Divide the dense gradient by `l2` | Not built: a count of variance 1e10 magnifies the gap by 1e15 |
| A separate round for a Hessian-vector product | Not built: an exchange more, and its residual is still divided by `l2` |
| Move the dual point along the dense Newton step, and bound its effect on the ids by the trace | Chosen: no extra exchange, and `l2` may be 0 |

Tests against SciPy found three healthy inputs that it refused. Equal large columns need a damped step. A sentinel in a saturated row
must not count towards the largest margin change. An optimal start was never checked, because no step from it was lower.
The sentinel also shows why that margin condition matters: the estimated gap was 3e-8 while the objective was 1.8% too high.

On the real rows, 16 rounds certify 9.3e-7, and Newton-CG in SciPy measures 6.2e-8.

Heads stay in float64, because a sparse vector can hold raw counts, whose float32 coefficients leave too large a gradient.

## The default penalty

A prior on the effects does not depend on the number of rows, so the default is a constant over the effective row count. On the real
rows (`benchmarks/id_encodings.py`), the held-out loss at 3, 10, 30 and 100 is 0.4873, 0.4769, 0.4760 and 0.4798.
On the test generator's next hour it is 0.3697, 0.3641, 0.3639 and 0.3658 at 30,000 rows, and 0.3589, 0.3550, 0.3550 and 0.3565 at 300,000.

## Speed

A coarse Hessian of every row cost 13 gradient passes at 26 fields: 1.4 µs a row against 0.11. Sampling by leverage leaves about 1.4 passes at 20M rows.
One kernel call for each slice and field made 70,000 calls in a retrain of 4M rows, each holding the GIL, so a call now takes a table of blocks.

One worker with 20M rows, 26 fields with 1% broken nesting and 10M ids, on 2 cores, without loading:

| | Rounds | Worker, s | Leader, s |
|---|---|---|---|
| Cold | 14 | 46 | 11 |
| Warm, without the regressions of nested fields | 11 | 34 | 7 |

A plain round takes 1.7 s, or 3.3 ns of a core for each of a cell's two random accesses; with 1M rows it is about 2. A round with the
dense Hessian takes 3.2 s. Neither is at the memory's limit, which would read the 5 GB of a round in about 0.3 s.
