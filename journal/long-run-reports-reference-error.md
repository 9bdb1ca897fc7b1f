# The long fault run reported a reference that differs from its recomputation (open)

**Found by** `long_run --seed 71304 --clusters 2 --jobs 8` on `1a42198`, at a load average of about 60. The second pool cluster of three replicas
reported P5: "the reference of version 2712 has the error 0.0881". Nothing else was reported, and no replica missed the limit of 60 s for its recovery.

**Cause.** Unknown. It may be in the product or in the checker. There is no fix and no test.
