# What the code assumes about its libraries

A review of each assumption against the library's source, its documentation or an experiment. Checked versions: etcd
3.4.23, aiohttp 3.14.5, pyarrow 27, SQLite 3.40.1. Stale reads, lost proposals, watch compaction, membership changes and
`synchronous=FULL` are in store-interface.md and replica-recovery.md.

## Mismatches

| Assumption | What we found, and where | Change |
|---|---|---|
| An aiohttp error is safe to print | The `repr` of `ClientResponseError` lists the request's headers (`client_exceptions.py`). A test with a peer that answers something other than HTTP found the peer token in a message that `/healthz` can serve without authentication. Forwarded writes formatted errors the same way, with the operator's token | Print the type and `str` |
| msgspec's `DecodeError` is a `ValueError` | Not in 0.19, the lower bound. Four tests failed: a malformed frame closed its connection without a typed reason | Catch it by name |
| aiohttp 3.11.0 is enough | Releasing a WebSocket response raised `AttributeError` in `client_proto.py`. Before 3.13.4 the server also buffers trailers without a limit (CVE-2026-22815) | The bound is 3.13.4 |
| uvloop 0.21 is enough | If a connection attempt is cancelled, its `create_connection` closes the descriptor before it has attached the socket object, which closes it again (`loop.pyx`; 0.24 attaches first). A worker cancels attempts whenever a relay returns. One relay test aborted the process under 0.21; we infer this cause | The bound is 0.24 |
| numba 0.61 is enough | With llvmlite 0.45 or later, the lowest version that resolves is 0.62 | The bound is 0.62 |
| Arrow reports bad content as `ValueError` or `OSError` | Of 2,500 one-byte changes to a compressed IPC file, 16 raised `ArrowMemoryError`, which named no shard and escaped the manifest's builder. None of 2,500 in a Parquet file did | It names the shard and both possible causes |
| The store's files are durable once synced | The entry of a new data directory in its parent was never synced, which POSIX requires. Found by reading | Create it durably |

The lower bounds were tested by installing `uv pip compile --resolution lowest-direct`, among them pyarrow 18, numpy 2.1,
msgspec 0.19 and uvloop 0.21. Of 546 tests run, only the four above failed; the abort came in a second run. The object store, export and command tests
were not run.

## Confirmed

| Library | Assumption | Source |
|---|---|---|
| etcd | A transaction may hold 128 operations and 1.5 MiB | `etcd --help` |
| etcd | The gateway's responses are not held to gRPC's 4 MiB, which would stop a member that verifies a full queue from starting | A contract test reads 8 MB in one response |
| etcd | The v2 API and the profiler are off | `etcd --help` |
| etcd | A leadership transfer drops proposals | Raft's `stepLeader`. The transfer holds the write lock |
| aiohttp | The client never resends a POST, so an unknown outcome is reported and not repeated unseen | `IDEMPOTENT_METHODS` in `client.py`. It may resend a forwarded PUT or DELETE of the schedule, which is harmless |
| aiohttp | A client's disconnection does not cancel a handler, which in the middle of a write would end the term | `handler_cancellation=False` in `web_server.py` |
| aiohttp | The server keeps an idle connection longer than the client, so reuse does not race with a close | 3,630 s in `web_protocol.py`, 15 s in `connector.py` |
| aiohttp | Tokens reach no proxy and no other origin | `trust_env=False`, and `client.py` drops `Authorization` at a cross-origin redirect |
| aiohttp | An oversized frame is refused from its header. The limit is exclusive | `_websocket/reader_py.py`. Ours is 1 KiB above the largest frame |
| pyarrow | `move` replaces an existing file | Its docstring |

## Limits that remain

- pyarrow verifies a Parquet page only if the writer stored a checksum, and IPC files have none. 833 of the 2,500 changed
  Parquet files and 1,109 of the IPC files loaded without an error; we did not count how many had different values.
- A local IPC file is memory-mapped, so truncating it during a load can end the worker with SIGBUS. Snapshots are immutable.
- The dialer reads aiohttp's private `_writer.transport`. It works in 3.11.0, 3.13.4 and 3.14.5, and every connection test
  would fail without it.
- uvloop's "Fatal error on SSL protocol" was seen during development, and we could not reproduce it: not with writes around
  a TCP reset, 9 node kills on a TLS cluster, 8 kills of a client in the middle of broadcasts, 300 cancelled connection
  attempts, or the transport benchmark at 600 workers. uvloop logs it for an exception other than `OSError`, after closing the connection (`sslproto.pyx`). We
  wrote a filter for the cause that we had guessed, and removed it because no test could trigger it.
