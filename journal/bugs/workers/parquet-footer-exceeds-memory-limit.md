# A large Parquet footer exceeded the memory limit

**Found by** measurements of the memory limit.

**Symptom.** A file with 300,000 column chunks made a process with a limit of 100 MB peak at 555 MB.

**Cause.** The parsed footer, about 1.5 KB for each column chunk, was not reserved. The cache of column plans also kept the first file of each schema, with its footer,
for the life of the process: under 200 MB, a worker peaked at 927 MB in the second hour.

**Fix.** The chunks are counted before Arrow parses the footer. One above 16 MiB and 1/64 of the limit is reserved, up to 5/8 of the limit. One that exceeds the limit by over
230 MB is refused, with the limit that it needs: the worker then peaks at 134 MB. The caches keep only the schema, which lowers the second hour's peak to 610 MB.

**Second attempt.** A footer of 450 MB beside rows that fill the limit still peaked at 828 to 1,065 MB under 250 MB, and at 1,106 MB under 450 MB. The probe for hung
files parsed it before its reservation, and a reference cycle kept it after its load. Such a file is no longer probed, its load ends with a garbage collection,
and all of the footer beyond 230 MB is reserved. The peaks are now 715 MB, and 784 and 869 MB.

**Open.** That is still up to 65 MB above the limit and the documented 400 MB, while the page decoder's jobs are built. A higher estimate would refuse files that fit.
The coordinator, and a worker's listing and profile, parse a footer unchecked.

**Tests.** `tests/readers/test_footer_memory.py`.

**Cost.** A file with a reserved footer loads as one with large pages does. Not measured.
