# Stating the time of a recurring name

## Problem

A directory such as `latest` or `hour-05` is overwritten in each period. Up to 0.5.1 the leader inferred whether its files were those of the due time.
It kept a summary of each site's files, the keys of each shard's last two cycles, the markers' identities, and rules on modification and change times.
Every fix added a rule, and 15 known issues remained, most of them wrong models. They had one cause: two different histories give the same listing.
A late correction of 05:00 and an early write of the next day's 05:00 are the same bytes with the same times.

## Options

| Option | Result |
|---|---|
| More rules | Each of the last patches left a narrower case open, and some refused healthy data after a `chmod` or an unchanged marker |
| Refuse every recurring name | The least code, but a pipeline that cannot rename its output has no way left |
| **The producer states the time** | One optional field of `_manifest.json`. Comparing two integers replaces the inference |

## Decisions

- **Only a use that needs the period is refused:** a schedule, a window, or a second time. A plain repeated request is a correction, and needs no period.
- **A complete snapshot without a time is refused at its submission, but awaited afterwards.** Spark writes `_SUCCESS` before a manifest can be built, so a waiting
  retrain that failed in that gap would refuse healthy work. A name whose previous time had a manifest waits at the submission too.
- **A due time is refused again each second, and does not pause its schedule,** for the same reason. The upgrade does pause stored schedules, because no manifest of
  an earlier release can have a time.
- **A name remembers that it had a stated time.** The first draft looked only at the current listing. A running retrain of 05:00 then restarted on the files of 06:00,
  between their marker and their manifest.
- **A manifest with a time must describe every file.** An ordinary manifest never removes a file from the snapshot, so a file left from the previous cycle would join it.
- **`--allow-older` replaces a name's time, but never overrides a manifest's.** It remains the way to repair a mistyped `--logical-time`.

## What went with it

A leader whose clock was ahead could publish a recurring name under a future time, and the schedule then needed to take that time back. That rested on a vote of the
peers' and the workers' clocks, and had three known issues of its own. No manifest states a future time, so that code is deleted too.

Not covered: a manifest without hashes that stays in place while its files are rewritten with equal row counts. The manual says to delete it first.
