# Slow uploads were taken for stalls and repeated

Found in [a run of 16 million ids on 100 machines](../../measurements/full-size-ids.md), whose leader ran out of memory. A model that wrote
none of the code, testing id models, reproduced the repetitions on one machine: with 4 relays and 8 workers behind 600 kB/s, round 1 was
open after 112 s, 67 MB and 18 changes of path, although it needs 27 MB. That this caused the failure at full size is inferred.

**Cause.** Only a complete frame, of up to 128 KiB, counted as a sign of life, so a connection below about 175 kB/s looked stalled. A change
of path sent every part again and left the old upload running, which slowed the others. A worker also repeated a part after a time that
assumed 200 kB/s. A hub buffered one message for each connection, without a total limit.

**Fix.**

- A channel counts every read from its socket, and its receipts include the received part of a message.
- During a chunked message, the stall timeout grows by the duration of the connection's longest recent transfer, which a change of path would discard.
- While a transfer advances, a client repeats no part and does not return to its preferred path. A relay sends `UploadPending` to the
  workers whose parts wait behind its own transfer.
- A change of path, a new request or the end of the retrain cancels an upload.
- A hub receives 512 MiB of chunked messages at a time, or one larger message. The others wait in order, and keep getting receipts.

Smaller chunks were not tried: they need a new format, and leave the same fault in single frames.

**Result.** The same case commits round 1 after 46 s and 27 MB, with no change of path.

**Test.** `tests/nodes/transport/test_slow_transfers.py` generates sizes and bandwidths for each kind of link. `test_receive_budget.py`.

**Cost.** Protocol version 10. A peer of version 9 gets no cancellation and no `UploadPending`, and under a leader of release 0.5.0 the case still fails.
A connection that really stalls during a
long transfer is bypassed later, at the latest by the heartbeat timeout of 20 s. Each read costs one more Python call; not measured. With TLS
the unit of progress is a record of 16 KiB, so a connection below about 20 kB/s can still change its path at the start of a transfer.
