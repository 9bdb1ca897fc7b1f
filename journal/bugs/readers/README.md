# Bugs: reading files

- [An absent delete file of an older hour blocked every window that reached it](absent-delete-file-blocks-a-window.md)
- [`where` on a numeric column that most of a table's files predate was refused](added-column-of-where-is-an-extra-column.md)
- [A CSV file that pandas and Spark write for different cells was read as pandas'](ambiguous-backslash-escapes.md)
- [Any site read the Iceberg files that predate `site_partition`](any-site-reads-files-before-the-site-key.md)
- [`--ids` refused a UUID column that PyIceberg or `pyarrow` wrote](arrow-uuid-ids-refused.md)
- [Feather files of Arrow 0.17 with a list column were refused](arrow-v4-vector-column-is-refused.md)
- [An error document with status 200 ended an Azure listing (partly open)](azure-error-document-ends-listing.md)
- [Backslashes vanished from unquoted categories](backslash-is-removed-from-unquoted-category.md)
- [`\N` was read as 0 beside an escaped quote](backslash-null-marker-read-as-zero.md)
- [Shards named `base_2025` and `base_2026` were refused](bases-named-by-year-are-refused.md)
- [A categorical column of ids exceeded the memory limit, and was not refused (partly open)](categorical-column-of-ids-never-finishes.md)
- [A categorical element of a vector merged large identifiers](categorical-element-merges-large-identifiers.md)
- [Long texts and compressed lists exceeded the memory limit](compressed-list-batch-exceeds-memory-limit.md)
- [Only the first of concatenated Arrow streams was read](concatenated-arrow-streams-lose-rows.md)
- [Concatenated files were read as empty if the last one was](concatenation-ending-in-empty-file-loses-rows.md)
- [A configured marker was read as data](configured-marker-is-read-as-data.md)
- [A corrupt length in a compressed Arrow file made `train` wait without end](corrupt-arrow-buffer-length-hangs-train.md)
- [One flipped bit in an Arrow file ended every worker](corrupt-arrow-file-crashes-pool.md)
- [One corrupt response became a file's hash, schema or format](corrupt-response-becomes-hash-or-schema.md)
- [One corrupt response made an intact file invalid](corrupt-response-invalidates-intact-file.md)
- [A corrupt file made a healthy one invalid](corrupt-sibling-fails-healthy-file.md)
- [With `--missing indicator`, a cross made the files without one of its columns invalid](cross-refuses-file-without-its-column.md)
- [A CSV part that was cut at the end of a line, or emptied in an object store, lost rows (partly open)](csv-part-cut-at-line-end.md)
- [A CSV part that was cut within its last cell loaded](csv-part-cut-within-its-last-cell.md)
- [`where` compared a CSV file's times as text](csv-times-are-compared-as-text.md)
- [The shard `base_20270101` was taken for Hive's](dated-base-directory-is-refused-as-hive.md)
- [The shard `delta_2027_01` was taken for Hive's](dated-delta-directory-is-refused-as-hive.md)
- [`--categorical` refused a partition key of fractional decimals](decimal-key-is-refused-as-category.md)
- [One column was read with two decimal separators](decimal-separator-differs-within-column.md)
- [A deleted row defined a vector column's length](deleted-row-defines-a-vectors-length.md)
- [A deleted row made a file with string views unreadable](deleted-row-refuses-views.md)
- [A partition whose rows were all deleted completed the earlier hours](deleted-rows-complete-an-open-hour.md)
- [An array of `variant` values in a Delta table is refused (open)](delta-array-of-variants-is-refused.md)
- [Delta's column mapping mode `name` was matched by field id](delta-mode-name-is-matched-by-field-id.md)
- [A Delta table with a Spark ML vector column could not be opened](delta-table-with-spark-vectors-is-refused.md)
- [One Delta timestamp partition was several segments and categories](delta-timestamp-key-is-split-by-spelling.md)
- [One denied `.crc` request ended the comparisons in its directory](denied-checksum-lookup-ends-comparisons.md)
- [One denied request made a table's root invalid input](denied-request-hides-a-table.md)
- [A partition directory with a leading underscore was skipped](directory-with-leading-underscore-is-skipped.md)
- [Two CSV columns of letters compared F equal to N](distinct-letters-compare-equal.md)
- [Minutes after a point were read as a fraction of a second](dotted-minutes-are-read-as-fraction.md)
- [Dropping an Iceberg partition field made its column null in files that do not store it](dropped-partition-field-makes-column-null.md)
- [An empty Iceberg deletion vector makes its table unreadable (open)](empty-iceberg-vector-blocks-table.md)
- [The directory `KEY=` was a null](empty-partition-text-is-null.md)
- [One row with an empty region failed its snapshot](empty-region-fails-snapshot.md)
- [A shard without rows was refused for its columns](empty-shard-is-refused.md)
- [An empty CSV partition on S3 was refused](empty-spark-partition-on-s3-is-refused.md)
- [Two columns with the code NA were not equal](equal-codes-are-unknown.md)
- [An escaped line break in the last column was refused](escaped-line-break-in-last-column-is-refused.md)
- [Escapes outside quotes stayed in categories](escaped-unquoted-category-keeps-backslashes.md)
- [An ambiguous cell in an excluded column got a CSV file refused](excluded-column-gets-csv-refused.md)
- [A default Feather file within the documented limit was refused](feather-within-documented-limit-is-refused.md)
- [`train` refused one file of a Delta table as no partition](file-of-a-table-is-refused-as-a-partition.md)
- [With `--missing indicator`, a file that lacked every feature was refused](file-without-any-feature-is-refused.md)
- [One row with a future time completed a partial hour](future-row-completes-a-partial-hour.md)
- [A GCS object with `Content-Encoding: gzip` was cut at its compressed size](gcs-content-encoding-cuts-an-object.md)
- [A GCS endpoint without the XML API could not be listed](gcs-endpoint-without-xml-api.md)
- [An error document with status 200 ended a GCS listing](gcs-error-document-ends-listing.md)
- [A hidden GCS object with two slashes in its name ended a listing with a traceback](gcs-name-with-two-slashes-crashes.md)
- [Corrupt bytes loaded although the file had checksums (partly open)](hadoop-checksums-are-not-compared.md)
- [A part with only a header made complete parts count as truncated](header-only-part-refuses-neighbours.md)
- [Hive's replaced `base_N` directories were trained on](hive-acid-directories-double-rows.md)
- [`where` compared the key of Iceberg's `hour` transform as text](iceberg-hour-key-is-compared-as-text.md)
- [An Iceberg key mixed the values of two transforms](iceberg-key-mixes-two-transforms.md)
- [The checksum of an Iceberg deletion vector was ignored](iceberg-vector-checksum-is-ignored.md)
- [An Iceberg window took the wrong days of an unpadded text key](iceberg-window-skips-unpadded-dates.md)
- [`where` read the INT96 timestamp 9999-12-31 as 1816](int96-timestamp-overflows-in-where.md)
- [Large integers were judged by another column's range](integer-check-uses-another-columns-range.md)
- [Integers beyond 2^53 were refused on a worker that had only a few of them](integer-range-depends-on-workers.md)
- [`predict --keep` refused a key with a null partition, and an added column](kept-column-has-the-first-files-type.md)
- [`predict --keep` wrote the structs inside a table's list under their stored field names](kept-list-has-stored-field-names.md)
- [`predict --keep` wrote a table's struct under its stored field names](kept-struct-has-stored-field-names.md)
- [An id without a key was read as the hour](keyless-id-is-read-as-the-hour.md)
- [Large Parquet pages under a small memory limit slow every round (open)](large-parquet-pages-slow-every-round.md)
- [A large page after small ones in a remote file exceeded the memory limit (partly open)](late-large-remote-page-is-not-measured.md)
- [A condition on a letter was refused](letter-condition-is-refused.md)
- [A lineage file was taken for a table's log](lineage-file-is-taken-for-a-table-log.md)
- [`.log` and small `.json` files with rows were skipped](log-and-json-files-with-rows-are-skipped.md)
- [A CSV file with a long name failed in the lookup of its checksums](long-csv-name-fails-checksum-lookup.md)
- [A decimal partition key beyond int64 was compared as text](long-decimal-key-is-compared-as-text.md)
- [Decimals that share a float64 became one category](long-decimals-merge-into-one-category.md)
- [A long-tailed categorical column was refused](long-tail-category-is-refused.md)
- [JSON metadata with numbers was taken for a table](metadata-json-beside-data-is-refused.md)
- [A condition on minute directories was refused](minute-directories-are-refused.md)
- [Minutes after a hyphen were read as a UTC offset](minutes-are-read-as-offset.md)
- [Labels 0 and -1 passed in different splits](mixed-negative-labels-pass-across-row-groups.md)
- [An excluded list column of nulls made every file read every other](null-list-column-reads-every-sibling-file.md)
- [Equality deletes that applied to no file blocked their partition](outdated-equality-deletes-block-partition.md)
- [Many small, wide Parquet files exceeded the memory limit (partly open)](packed-parquet-files-exceed-memory-limit.md)
- [Snapshots at 12:00 and 18:00 were refused as ids](padded-hours-are-refused-as-ids.md)
- [A marker in a table's directory `hour=9` was not found](partition-marker-is-not-found-below-hour-10.md)
- [A partition with only `_quarantine` was refused](partition-with-only-quarantine-is-refused.md)
- [A pattern did not match a table's added column if `where` used it](pattern-misses-added-column-of-where.md)
- [`where` compared a promoted float in float32](promoted-float-is-compared-in-float32.md)
- [A Puffin file was decoded once for each of its deletion vectors](puffin-file-is-decoded-for-each-vector.md)
- [One flipped bit in a Puffin footer brought deleted rows back](puffin-footer-bit-restores-deleted-rows.md)
- [`train` refused a rare identifier as the float32 form of a frequent one](rare-float64-id-is-refused-as-float32.md)
- [A renamed Iceberg partition column was null in files that do not store it](renamed-partition-column-is-null.md)
- [After an Iceberg partition field was renamed, no partition could be trained](renamed-partition-field-blocks-table.md)
- [After a Delta table was restored, the leader kept the withdrawn commit's files](restored-delta-table-keeps-withdrawn-files.md)
- [Integers that float64 rounds passed unless their column was a plain int64](rounded-integers-pass-in-other-types.md)
- [A well-compressed Parquet file that was concatenated with itself lost half of its rows](self-concatenated-parquet-loses-rows.md)
- [Fractions with three decimals were refused beside -999](sentinel-makes-three-decimals-ambiguous.md)
- [Several Arrow files of one large batch exceeded the memory limit](several-arrow-files-exceed-memory-limit.md)
- [A shared read compared a promoted float in float32](shared-read-ignores-promoted-float.md)
- [A silent Azure connection stalls its read for 60 s (open)](silent-azure-connection-stalls-read.md)
- [A short file made nanosecond timestamps invalid](small-file-refuses-timestamps.md)
- [A short last row group made nanosecond timestamps invalid](small-last-row-group-refuses-timestamps.md)
- [A stale `version-hint.text` selected replaced rows](stale-iceberg-version-hint.md)
- [A standard CSV file was read with backslash escapes](standard-csv-is-read-with-escapes.md)
- [A table's held-out rows depended on their labels](table-holdout-depends-on-the-label.md)
- [A table's log above a directory without a key was not found](table-log-above-a-keyless-directory.md)
- [A table's log ignored the store's endpoint, authority and timeouts](table-log-ignores-the-stores-settings.md)
- [`45.300` was read as 45.3 beside an excluded column of decimal commas](thousands-point-beside-an-excluded-decimal-comma.md)
- [`45.300` was read as a fraction beside a column of decimal commas (partly open)](thousands-points-beside-decimal-commas.md)
- [`2.155` beside `546` was read as a fraction](thousands-points-in-comma-delimited-file.md)
- [A part of a CSV cell's time was ignored](time-is-read-in-part.md)
- [A window found no older hour for `ts=2027-03-01T06:00:00`](timestamp-key-window-finds-no-older-hour.md)
- [`train` did not exit if a store listed its files and served none](train-hangs-if-no-object-is-readable.md)
- [`train` did not exit while GCS answered 503](train-hangs-in-gcs-outage.md)
- [An Arrow stream that was cut between batches was accepted](truncated-arrow-stream-loses-rows.md)
- [A CSV part that was truncated to nothing left the denominator](truncated-csv-part-is-skipped.md)
- [The escapes of TSV files stayed in categories and ids](tsv-escapes-stay-in-categories.md)
- [Remote Arrow batches, Parquet pages and lists with nulls exceeded the memory limit (open for remote files)](unmeasured-batches-exceed-memory-limit.md)
- [Impala's replaced `base_N` directories were trained on](unpadded-acid-directories-double-rows.md)
- [An unpadded clock time selected every row](unpadded-clock-literal-selects-all-rows.md)
- [A partition that was submitted as `hour=4` lost its verdict and its sampling rate](unpadded-hour-loses-its-verdict-and-rate.md)
- [With `--missing indicator`, a column that no sampled file had made its files invalid](unsampled-column-invalidates-its-files.md)
- [An unused `variant` column made an Iceberg table unreadable (open through a catalog)](variant-column-blocks-iceberg-table.md)
- [`IS NULL` on a Delta `variant` column selected every row](variant-column-is-null-in-where.md)
- [The vector columns `V` and `v` had to have one length](vector-names-differ-in-case.md)
- [Longer vectors were trained on and scored by position](vectors-of-another-length-are-accepted.md)
- [The categories `1.1` and `1.10` merged if they were in different files](version-strings-merge.md)
- [`where` refused a table's file that predates one of its columns](where-refuses-a-file-before-its-column.md)
- [`where` refused a list of ids that was stored as string views](where-refuses-list-of-views.md)
- [`where` compared long decimals of a CSV file as floats (open below 2^53)](where-rounds-long-decimal-text.md)
- [After Delta widened a decimal's scale, each value had two ids](widened-decimal-has-two-ids.md)
- [A window found no older hour if the key was a double](window-of-a-double-key-finds-no-older-hour.md)
- [A window omitted the repeated hour of daylight saving time](window-omits-the-repeated-hour.md)
- [The number of workers decided whether `1.1` and `1.10` merged](worker-count-merges-categories-of-one-file.md)
- [An S3 request that waited behind others failed its file (open)](queued-s3-request-fails-its-file.md)
- [decimal32 and decimal64 columns were refused as possibly corrupt](narrow-decimal-is-refused.md)
- [The quotes around a cell of a TSV file without quoting were removed (partly open)](tsv-quotes-are-removed.md)
