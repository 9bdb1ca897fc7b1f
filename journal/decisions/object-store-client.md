# The S3 client, and listings

## Problem

With Arrow's `S3FileSystem`, retries stopped for good after 100, each `resolve_uri` created clients under a lock that
every running request shares, and each open sent a HEAD. Its Python interface gives no ETag and takes no known size.
Directories were listed one by one.

## Clients

MinIO behind 30 ms and 90 MB/s for each connection, 16 threads on one core, one run each. Seconds of wall and CPU time:

| Client | 500 objects of 1 KB | 48 reads of 32 MiB | 8 listings of 1,000 keys | Requests |
|---|---|---|---|---|
| Arrow | 2.25, 0.55 | 3.54, 2.83 | 0.29, 0.11 | 2 for each read |
| boto3 | 1.32, 1.07 | 2.26, 1.88 | 1.04, 0.90 | 1 |
| obstore | 1.21, 0.25 | 2.21, 2.00 | 0.28, 0.08 | 1 |

The large reads are dominated by page faults, and a repeat ranked them otherwise (see object-store-reads.md).
obstore was chosen: it has ETags, conditional reads and retries without a quota, and resumes an interrupted response.
boto3 takes four to eleven times its CPU time for small requests, under the GIL. obstore and Arrow listed the same
modification time. Other URI schemes stay with Arrow, behind the same `Store` interface.

What obstore costs:

- It reads neither profiles nor `credential_process`, so botocore finds the credentials. They are looked up again every
  5 minutes and after a refusal, because one client now lives as long as its process.
- Its listing cannot be trusted, so listings [use a client of their own](../bugs/workers/s3-error-document-ends-listing.md).
- It would hang in the forked child of a process that has used it, so that is an error. The launchers of a local cluster never list anything.
- It names a network failure only in a debug dump, which is parsed.

With 364 of 6,586 requests failing with 503, 20 consecutive retrains lost no row, and the largest gap was 1.7e-9.
A retrain of 300 files in 100 directories took 2 listings, with 1, 4 and 16 workers.

## Local listings

| Version | 20,000 files | 500,000 files | Longest stall of another thread |
|---|---|---|---|
| Arrow's listing, `os.listdir` for dangling links, and a dataclass | 0.43 to 0.48 s | 15.2 s | 792 ms |
| `os.stat`, a struct outside the garbage collector, sorting in runs | 0.22 to 0.29 s | 9.1 s | 148 ms |
| Also creating the entries in sorted order, and no name patterns for `.parquet` | 0.19 to 0.21 s | 6.7 to 6.9 s | 135 ms |

The goals were 0.1 s and 100 ms. On this busy machine `listdir` and `stat` alone take 0.087 s for 20,000 files.
