# Text columns made a compressed Arrow file on S3 5 to 8 times slower (request count open)

**Found by** a model that wrote none of the code, comparing releases on S3 with 50 ms of latency.

**Symptom.** A file of 100 MB with 60 excluded text columns took 16 s, and a stream with 26 took 23 s. Release 0.3.0 takes 3 s.

**Cause.** A compressed buffer starts with its uncompressed length. Measuring a batch requested those lengths one after another.

**Fix.** `ReadAhead` requests the lengths of a batch 32 at a time, and joins those that are within 64 KiB. The file now takes 4.0 s and
264 requests instead of 289, and the stream 4.5 s and 236 instead of 437 (one run each on shared cores).

**Test.** `test_lengths_of_remote_buffers_are_requested_concurrently` in `tests/readers/test_arrow_layouts.py`.

**Cost.** Up to 64 KiB of a sampled batch is received twice for each request that is saved.

**Still open**, with an expected failure. Each text column takes up to two requests for each sampled batch, where release 0.3.0 takes 8 to 10 for the
file. Fewer requests would either receive the sampled batches twice, or skip buffers, of which the smallest may expand the most. Neither was tried.
