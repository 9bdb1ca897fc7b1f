# Each dictionary of an Arrow stream on S3 takes a serial request (open)

**Found by** a model that wrote none of the code, testing remote Arrow files. At 50 ms of latency, `train` took 235 requests and 16 s for an uncompressed
stream of 47 MB with 200 excluded dictionary columns. With 3 such columns it took 20 requests and 4.6 s. Zstandard made no difference.

**Cause.** `read_batch_metadata` in `readers/arrow/batches.py` reads the header of every dictionary before the second batch, and each header gives the offset of
the next. `_measure_batch` also requests the lengths of a compressed dictionary's buffers serially.

**It is a regression.** 85a44dc took 33 requests and 4.6 s, but [did not measure the batches of such a stream](s3-arrow-stream-with-dictionaries-is-not-measured.md).
No fix has been tried.

**Test.** `test_request_count_does_not_grow_with_the_dictionaries` in `tests/readers/test_arrow_layouts.py` is an expected failure.
