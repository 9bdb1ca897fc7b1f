# A pattern gives each snapshot name one logical time

**Problem.** Two names were ordered if they differed only in their numbers, from the left. Measured on real processes:

- A window of 3 for `08-01-2027` took snapshots that were 32 and 62 days old, and the slope was 1.00 instead of 1.19.
- A window of `dt=2027-03-03/advertiser_id=7` took advertisers 5 and 6, and the log-loss rose by 8.3%.
- When daylight saving time ended, a window of `02:00+02:00` took the later `02:00+01:00`.
- `train` guessed date directories with four expressions, and stopped at the parent in three ordinary layouts.

The broken assumption is that every number is time, in descending units. Discovery had its own guesses, and compared the
modification times of markers to tell a rename from a backfill.

**Decision.** `formats/snapshot_pattern.py` parses a name into one integer. `formats/pattern_derivation.py` derives a pattern only
if every number has a known role. Windows, the completeness check, discovery and `train` share one listing, `series.py`.
Whatever needs an order that the name does not give is refused, with the option that states it.

| Option | Result |
|---|---|
| Always require a pattern | Not built: the documented `hour-7` and `dt=2027-03-01/hour=05` would be refused |
| Keep a number beside a date as a literal | Not built: right for `advertiser_id=7`, but a window of `part=7` would silently take one part a day |
| `datetime.strptime` | It has no `%s`, `%F`, `%-d` or repeated field, all of which schedules accept |
| One counter only | It refuses `day=3/hour=5` and `dt=2027-03-01/batch=5`, which worked. Packing the numbers into 63 bits keeps one integer |
| An absent offset means UTC | `01:00-0800` becomes 09:00 and follows `02:00` |
| An absent offset means a fixed one | With `-0700`, `01:00-0800` and the next hour's `02:00` are both 09:00 |
| An absent offset means a time zone, `%{ZONE}z` | Chosen. The name alone does not state the zone, so it is never derived |

**Wrong first versions.**

- The test for compact day-first dates had no right boundary, so it also matched Unix times such as `1801202712`.
- One-letter labels made `/mnt/d1/hour-7` a day and an hour, so `train` would have continued in `/mnt/d0`. They now need `=`.
- Discovery stopped at the first marker below a top-level name. That may be a shard's, while the previous hour has its own.

**Limits.** Without a declared pattern, a series in which only the repeated hour has an offset omits that hour from windows, like any
sibling with a suffix. `partition_0=2027/partition_1=03`, `202713/1`, `2027-Q1` and `v2-hour-7` worked by their numbers and now need a pattern.
A renamed series is not reported by name.

**Tests.** `test_snapshot_patterns.py` checks for 40 patterns that formatting and parsing round-trip and preserve order, and for 15 that every
name derives the pattern that wrote it. `test_window_order.py` succeeds `test_misordered_patterns.py`, `test_constant_partitions.py` and
`test_ambiguous_dates.py`. `test_discovery.py` succeeds `test_copied_series.py`: a pattern selects its series whatever else the root holds.
