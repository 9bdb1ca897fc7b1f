# Reading Delta Lake and Iceberg tables

## Problem

Both formats were [refused](table-metadata.md), and the advised export copied every hour. Times are from a busy shared machine.

## Versions

The leader resolves a partition into entries that carry partition values, a column mapping and deleted rows, so no worker opens a log.
The attempt stores the version, and a new leader lists that one. A partition's identity is the set of files that it had before any compaction,
traced through the log, so that a compaction is no correction.

## Listing a Delta table

| 32 columns with statistics, one core | Files | Time |
|---|---|---|
| `get_add_actions` | 100,000 | 3.5 to 5.0 s, in every call |
| `file_uris` with a partition filter, which has no row counts | 100,000 | 3.1 s |
| `deletion_vectors`, which has no filter | 100,000 | 4.3 s |
| Finding and listing an hour through the library | 100,000 | 9.3 s |
| The same with our own replay, cold / after one more commit | 500,000 | 4.1 / 0.9 s |

The library parses every statistic. The replay reads five fields of the checkpoint, takes `numRecords` from the start of the statistics, and keeps the
last three versions. It was the second choice, because it duplicates a part of the protocol; tests compare its files and vectors with the library's.
`deltalake` gave the version, the protocol and the schema, until the replay [took those over](../bugs/readers/table-log-ignores-the-stores-settings.md).

## Listing an Iceberg table

Listing the values of one key at a time decoded every manifest's bounds for each day: 6.6 s for a window of 24 with 1,000 manifests. It also read every
manifest that spans partitions, as merged ones do. Manifests are now read in the order of their upper bounds, and only as far as the caller iterates.
With a manifest for each day, that window takes 1.9 s. The two layouts were not timed with the same code.

## Held-out rows

They were chosen by path and row index, which a compaction changes.

1. Read the files from before the compaction. Exact and free, but only until a vacuum, and it forgoes the larger files.
2. Hash every column. That decodes the table twice.
3. Hash up to twelve columns. Chosen. Delta took 1.13 times plain Parquet's time with it, and 1.05 without a holdout.

Equal keys share their result, so two binary features would hold out whole cells. Choosing by index only the rows that repeat within a span was
rejected, because spans differ between workers. The decision is made for each file, from its first rows.

Option 3 was later [removed](../bugs/readers/table-holdout-depends-on-the-label.md), because its sample was biased. Rows are again chosen by path and index.

## Partition keys

The first version typed a key by its use in the settings. `evaluate` then failed on a date that was a category, because it opens files with other
settings, as a shared read does. A key now has the log's type or is text, which the reader parses like a CSV cell.

Pruning keeps the digests of the whole listing, so workers that list a snapshot still agree with the leader. One remaining file's schema shows whether a
stored column overrides a directory's key.

## Wrong rows that a comparison with the libraries found

Each was shown with `detnewton train` or on a cluster, except the binary key, which only its test shows.

| Case | Result | Cause and fix |
|---|---|---|
| A snapshot of an Iceberg bucket of text | 1,200 of 1,266 rows | The manifest's bounds were texts, and "2" to "10" excludes "3". A bucket is now an integer |
| A Delta timestamp key in Spark's and in `deltalake`'s spelling | 300 of 600 rows | Names were compared as text. They are now compared in the key's type |
| `key > '2'` on a decimal key; a time literal on an Iceberg day; a binary key | 400 of 800 rows; none | The values were untyped text, or Base64 |
| A second deletion vector of the same cardinality | The previous model | The cardinality was its identity. Now its location is |
| A column that left a Delta schema without column mapping | Still a feature | Only the files' schemas were read. Every file now carries the table's |
| An Iceberg column that an earlier spec used is dropped | The table was unreadable | Such partition fields are now ignored |

The schema is part of a file's entry, so adding a column makes the workers read a Delta window again, as it already did for Iceberg. Sending it only
for files with a dropped column would avoid that, but the log does not say which those are. A decimal with over 15 digits that is no int64 stays text.

## Wrong guesses

- PyIceberg's `MappedField` is false when it has no children, so files imported with `add_files` matched no column. The benchmark found it.
- The remaining cost of `train` is not the log but the imports, in the command and in the coordinator: 0.3 s for Delta and 1.1 s for Iceberg on 40,000 rows.
