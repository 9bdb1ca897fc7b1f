# Struct fields, added columns and suffixless parts

Times are from 3 shared cores, three runs each.

## Struct fields

`open_stored_table` lists them as `PARENT.FIELD`, so every later stage sees ordinary columns. Flattening after the read would have decoded and transferred a whole struct for one field.
The page decoder knew only definition levels of one bit, and now takes the maximum level. The id decoder leaves fields with more than one nullable level to Arrow.

| 1.6 million rows, 100 features | Flat | In one struct |
|---|---|---|
| `train` | 1.24 to 1.36 s | 1.30 to 1.33 s |
| `evaluate` | 0.76 to 0.82 s | 0.84 to 0.91 s |
| `predict` | 0.46 to 0.51 s | 0.59 to 0.66 s |

`--exclude '*_meta'` had to keep excluding a struct. Matching every dotted prefix would also have changed the result for a flat column `y_meta.d`, so only real structs count.
One nested dictionary took `Model` 0.67 ms through the table path, against 0.015 ms for a flat one, so the scalar path now follows dotted names.

## Columns that only some files have

The broken assumption was that each pattern matches in each file. It must match in some file, because a misspelled `--exclude` could leak a label.
With `missing`, the features are a union of schemas. Reading all footers in the leader costs 1.5 ms for each file of 100 columns, so 32 are merged (47 ms), and
only an unmatched pattern extends the search. Refusing a misspelled one among 2,000 files takes `train` 4.5 s.

Open: a column that the sample misses makes its files invalid, with the option that finds it. The profile round reads every file and could report such columns, but the
features are fixed before it starts.

## Suffixless parts

`part-*` and `000000_0` were assumed to be Parquet, but Flink and Hive write text under the same names.

| Option | Verdict |
|---|---|
| Detect when a file is opened | Too late: the catalog has already stated whether it can be split |
| Read each file's first bytes in the listing | One request for each file |
| Read the largest files of each directory | Chosen. It is usually one cached request, and the catalog's `is_splittable` carries the result |

Other suffixless names stay errors, because `backup` or `tmpab3x` may be a copy.

## Other formats under a CSV name

Matching LIBSVM and Vowpal Wabbit on the first line alone refused CSV files with the titles `2027 10:15` and `2027 |Report`. The first 8 lines must now agree.

## The `_SUCCESS` of S3A committers

Hadoop's `SUCCESS_MARKER_FILE_LIMIT` is 100, and an appending job lists only its own files. So a listed file must be present, but an unlisted one is no error.
