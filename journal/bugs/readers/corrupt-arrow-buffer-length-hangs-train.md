# A corrupt length in a compressed Arrow file made `train` wait without end

**Found by** a model that wrote none of the code, flipping bits in data files.

**Symptom.** With one flipped bit in a buffer's uncompressed length, `train` still waited for the file after 150 s instead of exiting with status 2.

**Cause.** Arrow allocates the stated length, here 281 TB, before it decompresses. Every `MemoryError` counted as a cause that may pass.

**Fix.** A single allocation above the machine's memory cannot succeed later, so it is an input error. A smaller one is still tried again.
If a smaller corrupt length is allocated, Arrow reports that it differs from the decompressed size.

**Test.** `test_corrupt_buffer_length_names_the_file` in `tests/readers/test_bad_input.py`, which used to expect the temporary error.

**Cost.** None for valid files.
