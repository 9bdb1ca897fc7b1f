# Shared test code

## Problem

Tests and benchmarks imported from 55 test modules. A test module could not be renamed or deleted without
breaking others, and a fixture's effect depended on an import that looked unused. Four fixtures and ten tests each had their own
code to start and stop a node's process. `run_retrain` had nine definitions around the same two client calls.

## Options

| Option | Result |
|---|---|
| One helper module for each directory | Rejected: `COLUMNS`, `build_hour`, `create_workers` and `assert_complete` each have several meanings in one directory |
| One helper module for each job | Chosen. Each imported name moved with the definitions that it depends on |
| An import-linter contract | Not tried: `tests/` is no regular package. `tests/test_suite_imports.py` reads the imports with `ast` |
| One harness class for every kind of test | Rejected: `tests/storage/` and `tests/network_faults/` run their nodes in one event loop, to intercept requests. They share `serve_application` and the port reservations |

The fixtures that start processes share `testing/processes.py`. `acceptance/` and `tests/faults/` keep their own.

## Verification

A script did the move. Two comparisons checked it:

- Each test's id, fixtures and markers, before and after. No test was lost.
- A hash of each test's syntax tree, with every global replaced by the hash of its definition. After the move, 2,300 of 2,438 test
  functions and fixtures had the same hash. The others use a helper that was merged with its duplicates, and were run.

## What failed

- The linter removed `import isolate_client as isolate_client` after the script had rewritten it without the alias. The S3 settings'
  tests would have run with the machine's AWS configuration. The comparison of fixtures found it. The fixture is now in
  `tests/readers/conftest.py`, and `bucket` depends on it.
- `run_checked` in `tests/upgrade/fixture_writing.py` looks like a duplicate of `run_successfully`. It must stay, because the writers
  run against an old release's `testing/`.
- pytest reports an assertion's operands only in test modules, so `tests/conftest.py` now registers the helpers too.
