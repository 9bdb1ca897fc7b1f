# No batch of a remote Arrow stream with 7 or more dictionary columns was measured

**Found by** a model that wrote none of the code, testing the memory limit on S3.

**Symptom.** Two uncompressed batches of 390 MB peaked at 1,474 MB under a limit of 200 MB. With 3 dictionary columns the file was refused.

**Cause.** Only 8 messages of a remote stream were examined, and the schema and the dictionaries counted.

**Fix.** Up to the second record batch, only record batches count. Later dictionaries still do, because a stream can replace them for every
batch. A small read of metadata requests 16 KiB, so that adjacent small dictionaries share a request.

**Test.** `test_remote_stream_is_measured_after_many_dictionaries` in `tests/readers/test_arrow_layouts.py`.

**Cost.** Each dictionary above 16 KiB that precedes the second batch takes up to three serial requests. That time was not measured.
