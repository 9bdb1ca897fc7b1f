# Ids are 64-bit keys in a vocabulary

`--categorical` stores 4 bytes for each category in every row, and stops at 4,096. Click models need millions of values.
All times are single runs on 3 cores of a machine whose load average was 20 to 40 on 32 cores.

## A vocabulary, or hashing into a fixed size

`python -m benchmarks.id_encodings` holds out the last fifth of 100,000 real Criteo rows, or of 500,000 generated ones.
Hashed inputs are prepared beforehand, so their times omit the hashing. The Criteo runs used an earlier state of the optimizer.

| Encoding | Criteo log-loss | MB | Seconds | Rounds | Generated log-loss | MB | Seconds | Rounds |
|---|---|---|---|---|---|---|---|---|
| No ids | 0.50582 | 0.0 | 1.2 | 5 | 0.47713 | 0.0 | 1.7 | 5 |
| `--categorical`, with the ids' penalty | 0.47826 | 0.3 | 110 | 6 | | | | |
| Hashed, 2^14 | 0.47938 | 0.2 | 4.0 | 27 | 0.46330 | 0.2 | 7.5 | 15 |
| Hashed, 2^18 | 0.47631 | 1.7 | 5.5 | 32 | 0.45685 | 3.1 | 8.1 | 14 |
| Hashed, 2^24 | 0.47601 | 2.4 | 5.5 | 32 | 0.45587 | 13.1 | 8.5 | 15 |
| Vocabulary of 2^14 | 0.47648 | 0.2 | 4.1 | 16 | 0.45631 | 0.2 | 6.1 | 14 |
| Vocabulary of 2^18 | 0.47598 | 2.4 | 6.4 | 16 | 0.45585 | 3.2 | 6.0 | 11 |
| Every id | 0.47598 | 2.4 | 5.9 | 16 | 0.45588 | 13.6 | 7.2 | 11 |
| Every id, and `--bucket` | 0.47495 | 2.4 | 7.6 | 16 | | | | |

With its default penalty, `--categorical` had no result after 11 minutes beside other jobs.
A table without keys would take 4 bytes a slot instead of 12. Even so, 2^14 ids are about as good as 2^18 hashed slots, at a fifth of the bytes.
Hashing also hides which fields are nested, and took more rounds. The vocabulary costs one round, and was chosen.

On Criteo, an `id_l2` of 3, 10, 30 and 100 over the row count gave 0.48732, 0.47693, 0.47598 and 0.47984.

## Identity

Categories get a type from a profile of the rows, which is a second read. Ids all use the rule of text categories instead, and an integer is its digits.
That leaves `007` and `7`:

- Merging them would give two distinct text ids one coefficient.
- Separating them would score every id as unseen once pandas has parsed the column.

They are separate, and the key's lowest bit marks a leading zero. The vocabulary then shows which columns had one, so scoring refuses numbers there.
62 bits remain: two of 16 million ids in one field collide with probability 3e-5.

The arithmetic and the classification of a text are written once, as expressions that NumPy runs on arrays and Numba compiles for scalars.
Only the loop over bytes exists twice, so that scoring needs no compiler; a property test compares both with the rule for categories.
Text that may differ from its identity (non-ASCII, padded, `7.0`, `NULL`) passes through Python.

Three first attempts were wrong. Arrow writes a decimal zero as `0E-18`. A string beside columns was scored as a column of its characters.
One user's scalars beside a list of ads were scored as one row with all those ads; the encoding now records which columns were lists.

Of 65 spellings of one CSV file, six gave other ids without a message: another letter case, a final period, full-width letters, and three kinds of thousands separators. They are other texts, so that stays.

## Loading and buckets

Loading 26 id and 13 numeric columns of Parquet took 69 ns for each id cell, with one thread for the ids: 25 in Arrow, 17 in the kernels and 6 to expand dictionaries.

The existing column sketch has too few quantiles for buckets, and a logarithmic histogram puts all Unix times in one bin.
The 1,024 cells with the lowest hashes merge in any order, at any scale.

## Scoring

Keys are uniform, so a directory of their leading bits leaves three steps of bisection. All columns are hashed and searched in the same NumPy calls.
200 rows of 26 fields against 16 million ids take about 1.1 ms at best: 0.35 for the search, 0.3 for hashing, 0.2 to unpack the columns and 0.15 for the dense features.
The target of 1 ms is missed. Bisecting to the size of the largest bucket took 0.42. Compiled kernels would be faster, but would make every reader load LLVM; they were not tried.

[id-speed.md](id-speed.md) adds those kernels, and a page decoder for id columns.

## Id types

The rule of text was wrong for three kinds of column: binary ids lost their NUL and space bytes, a UUID differed from its text, and a crossed
flag differed from its feature. Each column now has an `id_type`, which maps a cell to the text that is hashed. The hash itself is unchanged.

| Option | Outcome |
|---|---|
| Refusing binary and UUID columns | They are ordinary ids, and the manual lists them |
| One new rule for all models | Every id model would need a new format version and a cold start |
| Deciding by each cell's container | Unannotated Parquet text is binary too, so one row would score differently by container |
| A type from the schema | Chosen. Only `uuid`, `binary` and `number` can change training keys, so only they raise the format version to 6 |

Arrow reads Parquet's UUID as 16 fixed bytes unless the file has an Arrow schema, so every such column is a `uuid`.

Workers of release 0.5.0 ignore the new key. Their inventories lack `stored_id_columns`, which identifies them without a new protocol version.
Refusing them at once would stop every retrain of such a model until 90% of the data had an upgraded worker, so the leader keeps the
untyped keys while one is connected. With a worker of that release on a real cluster, two retrains published format version 5; without it
the next published version 6, with 40 ids instead of 29, and so did one more after that worker was started again.
