# A warm hour loads with the previous encoding, and checks it

## Problem

With `--missing indicator`, round 0 decoded, sketched and sorted all 400 columns, although only the 40 with nulls need an origin. It then mostly kept the
previous origin. On Spark's files that was 8 of a warm hour's 16 s, and doubled the bytes read. Each split also sent the leader 1.2 kB for each column:
by calculation 6.7 GB for the 14,000 splits of 2 billion rows.

## Options

| Option | Verdict |
|---|---|
| Profile only the columns in which a footer counts a null | Built, for cold hours. Alone it is wrong, because footers do not count NaN, and it gains nothing if every column has nulls |
| The load emits whole profiles | Not built. A model that takes another's tiles decodes nothing, and so has no spellings to count. Profiles would also stay in memory with every chunk |
| The leader checks round 1's moments | Not built. A mean and a variance cannot tell that a column has left its origin: one cell of 0 among Unix times hides any drift |
| Each split's summary has evidence, from its tiles | Chosen. It needs nothing from the decoder, and is cached, stored and resent with the summary, so windows and failovers need no code |
| Keep an indicator whose nulls have vanished | Not built. It saves a reload, but the features would depend on every earlier hour |

## The rule

A retrain has three sources of its encoding, and only moves forward: the previous model, a partial profile, a full profile.

- The evidence is a sufficient condition: a flag for a cell without a feature, a saturating count for each category and indicator, and three quantiles for
  each origin, from 1,024 sampled rows of a chunk. It takes 320 bytes for 40 columns with nulls. If it fails, the profile decides, and the rows stay in
  memory if it gives the same encoding.
- A confirmed encoding has the features that a profile would give on the training rows. It differs in three ways. A category or a null that only
  held-out rows have gets no feature, which would be 0 in every training row. A category keeps its spelling. An origin is kept up to a quarter further from its
  column than a profile would allow, and no outliers are excluded from a column of which a third is one value.
- A null or NaN in a column without an indicator fails the load of its chunk at once, so little of the load is lost. An unknown category
  fails its split in round 1. The first version noticed it only at the round's close, which would have doubled the reads of a vocabulary that changes hourly.
- A partial profile skips a column in the splits whose footers count no null in it. If another split has one, the round is repeated for that column, so that
  the origin does not depend on the files' division.
- A worker sums the profiles of a part. The leader therefore adds a speculative task's profile only when the round closes without the primary's.

## Result

One worker on 2 cores, Spark's 2.5M x 400 with nulls in 40 columns, with the loader of release 0.5.1 on both sides. The machine was overloaded, so the CPU
time is the better figure. One cluster of each ran, with three warm hours. A separate run of the new code had a gap of 2.6e-11.

| Hour | CPU seconds before | After | GB read before | After |
|---|---|---|---|---|
| Warm: no profile | 28.5, 27.4, 27.6 | 15.2, 15.8, 14.4 | 4.3 to 4.7 | 2.5 to 2.6 |
| Cold: a partial profile | 47.9, and 34.4 in a quieter run | 19.4 | 4.6 | 2.7 |

The partial profile alone took 1.26 CPU seconds with the new page decoder, and 0.94 once it took integers from that decoder and sorted without a filter pass.
Summing a part's profiles was not timed. By calculation it sends the leader 41 MB from 864 workers.

## What it does not cover

- A profile of files with hashes verifies every hash block that it touches, so it still reads most of their bytes. That was 4.7 s of a cold hour on 8 machines.
- A model with rare categories is profiled first, as before, because one of them usually reaches 5 rows, and a reload would then cost more than the
  profile. So is one with `bucket`, whose edges need a sample. Both profiles are partial.
- A vanished category or null, or a distant origin, is noticed when round 1 is about to close, so that hour loads twice.
- The first NaN of a column without an indicator costs a full profile of the window, because the failure does not name the column in a field.

## Wrong guesses

- The first rule confirmed an origin in the middle third of its column, because the manual calls it a value near the median. It is a trimmed mean, which for a
  heavy-tailed count is above that third. On 8 machines with regional files, every warm hour therefore profiled after round 1, kept the encoding, and took
  11.9 s. The tests had only normal columns, and Spark's reference files had passed by chance. The evidence now has quantiles, and the profile's own rule judges them.
- The flag that a profile is due was cleared when that round opened. A round that had to be repeated then went on with the old encoding. The test that
  compares a cluster's encoding with a full profile's after each of nine changes found it.
