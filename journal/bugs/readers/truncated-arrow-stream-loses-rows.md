# An Arrow stream that was cut between batches was accepted

## Found

By a model that wrote none of the code, testing suspected bugs in the readers. A writer was killed after 4 of 10 batches, and
the model had coverage 1.

## Cause

Arrow's reader takes the end of the file for an end marker.

## Fix

The reader must have consumed an end marker after the last batch.

## Test

`tests/readers/test_corruption.py::test_no_prefix_of_a_stream_is_accepted`

## Cost

The format allows a stream without the marker. Such a file must be rewritten by a writer that is closed.
