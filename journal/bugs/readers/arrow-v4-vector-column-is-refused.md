# Feather files of Arrow 0.17 with a list column were refused

**Found by** a model that wrote none of the code, testing the files of old writers.

**Symptom.** `train` exited with "must hold vectors of 1 to 4096 elements" for a compressed file of pyarrow 0.17.1, and for a file of
metadata version V4 in which a union precedes the list.

**Cause.** A vector's length is [read from the stored offsets](unmeasured-batches-exceed-memory-limit.md), and that code assumed version V5.
Arrow 0.17 names the codec in a message's custom metadata, so compressed bytes were taken for offsets. In V4, unions and run-end arrays
have a validity buffer, so another buffer was read.

**Fix.** Both differences are now read as Arrow reads them, and Arrow accepts no other version. Such batches are therefore also measured
at their decompressed size. If the metadata is inconsistent, or the offsets are outside the list's elements, Arrow reads the batch instead.

**Tests.** `test_v4_batch_is_measured_and_shows_its_vector_length` and `test_batch_is_read_if_its_offsets_are_outside_the_elements` in
`tests/readers/test_arrow_layouts.py`. No real big-endian file was tried.

**Cost.** No memory is reserved for a batch that Arrow reads for a length. Time was not measured.
