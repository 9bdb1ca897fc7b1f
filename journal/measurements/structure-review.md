# Structure review

The packages were written in parallel, so the expected faults were logic written twice and generic code in the wrong
package. All of `src/` was read. `tests/` and `benchmarks/` were only searched: for repeated lines, for functions of the
same name, and with vulture and ruff's rules for unused arguments and complexity. Behaviour and formats are unchanged.

A search for runs of six repeated lines found 40 pairs, and none was logic repeated within `src/`: they were imports,
signatures and field lists. The real repetitions were one or two lines long, and only reading found them.

## Changed

| Finding | Change |
|---|---|
| Three `tasks.py` modules. Other packages imported generic asyncio code from `consensus` and `transport` | One `concurrency` package, below every package that uses it |
| The majority was computed in five expressions | `config.consensus.compute_majority` |
| The packed Hessian's length (3 copies), a contribution's arrays (2) and its rejection (3) | Functions in `protocol.messages` |
| The limit on open files was raised in six files | `transport.runtime.raise_descriptor_limit` |
| The conversion of writes to store operations, and the `_SUCCESS` constant, each existed twice | `consensus.store.build_operations`, `data.names.SUCCESS_MARKER` |
| `Hub._check_identities` also forwarded the authorized part of a batch | Two methods |
| Three asynchronous wait loops in tests, and three gap estimates in benchmarks | `testing/waiting.py`, `benchmarks/verification.py` |
| Two classes named `Collector`, and about 30 names that were a bare verb or a metaphor | Renamed |
| The import contract allowed I/O libraries in `protocol` and `numerics` | A second contract forbids them. Its four exceptions compile and cache the kernels |

## Kept, although it looks repeated or unused

| Code | Reason |
|---|---|
| `wait_for_first` and `run_until_first_exit` | The first cancels in order and raises an exception from any task. The second cancels all at once and discards the others' exceptions. Merging them would change how a term or an etcd member stops |
| Four backoff loops (client, dialer, etcd supervisor, archive catch-up) | They differ in growth, jitter and reset, and are two or three lines each |
| `files.replace_atomically` and `history.files.write_temporary_file` | The archive renames under a lock, from a directory that it clears at start, and syncs once for each batch |
| The HTTP listeners of the coordinator and the relay | An occupied port exits with status 2 in one and 1 in the other, so sharing the code changes the interface |
| `Store.get_range`, `build_dense_shard`, `generate_all_rows` | Only tests and benchmarks call them. `get_range` is how they check that no key is lost or leaked |
| The fault harness's wait loop and proxy | They report liveness violations and identify the connecting process |
| The checks in `acceptance/` and the naive recomputation of P5 | Independent by design |

## Not done

- `initialize_checkpoint` has about 65 lines, half of them one constructor call.
- Methods that follow a library's convention, or whose class supplies the noun, keep a one-word name: `Channel.send`,
  `RetrainQueue.submit`, `Model.load`.

## A mistake

A rename by the pattern `_solve(` missed a bound method that was passed as an argument in the fault harness. Tests are
not type-checked, so only running them showed it. Rename by whole word.

## Before 0.3.0

A search for equal class names found only `Role`. Ignoring a leading underscore found ten more, such as `Checkpoint` and
`_Checkpoint`, so the test that now checks this ignores it too. A dead-code search found two unused enum members, and one function
that only a test called. Repeated runs of six lines were import lists, field lists, the signatures of the store's interface, and
the frozen version 1 code.

The manual's ten user pages became eight, and went from 16,300 words to 14,600, by dropping what `--help`, the OpenAPI document,
the alerts and the error messages say. Most of the rest states a limit, a format or a reason.
