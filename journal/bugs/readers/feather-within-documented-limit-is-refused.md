# A default Feather file within the documented limit was refused

## Found

By a model that wrote none of the code, comparing with release 0.3.0. pandas' `to_feather` with 400 float32 columns writes batches
of 105 MB. Under `--memory-limit 400MB`, `train` refused the file for needing 420 MB, although 0.3.0 trained it with a peak of 504 MB.

## Cause

Two batches were counted both stored and decompressed, and the manual named only the latter. For a file that pyarrow wrote, the real need is
two decompressed batches and one stored: with batches of 105, 157 and 315 MB, the peak was 106, 160 and 336 MB above that of the uncompressed file.

## Fix

The smaller stored size of the two largest batches, up to 100 MiB, is deducted from each before the refusal is decided. A file that
is admitted only through that deduction may reserve 3/4 of the limit instead of 5/8. The manual states the rule.

## Test

`tests/readers/test_memory_limit.py::test_stored_size_of_two_compressed_batches_is_partly_exempt`

## Cost

Such a file is loaded in smaller chunks. Its time was not measured. At the edge of the rule under a limit of 1,000 MB, with batches of
6.7 million rows, a worker peaked at 1,226 and 1,274 MB. Batches that are stored in over 100 MiB can still need a higher limit than in 0.3.0.

## Failed attempts

All under 1,000 MB, where the bound is about 1,400 MB. Ignoring the whole stored size peaked at 1,479 MB. Deducting 100 MiB from a file's
only batch peaked at up to 1,534 MB, or 1,452 MB with the larger reservation. The present rule without that reservation peaked at 1,430 MB.
