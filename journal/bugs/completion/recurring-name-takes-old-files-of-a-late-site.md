# Under a recurring name, the first site to finish publishes with the other sites' old files

Found by a model that wrote none of the code, testing clients' requests.

**Symptom.** `west` rewrote `latest` 6 s before `east`. The model had west's new rows and east's of the previous period, with coverage 1.

**Cause.** The retrain waited only while the key of every site was unchanged. One new file among a site's old ones passed too, and so did
the previous cycle's `label_marker` beside new files.

**Fix.** A model records a `FileSummary` for each recurring name and site, which identifies its marker too. A retrain waits while any of them may share
a file with the summary of an earlier time. A suspended site keeps its summary. A waiting retrain records the sites that are already new, so that the next cycle
does not take their files.

A key for every file would not fit in the model's document. A summary has the range of the modification times, and the keys only of up to 32 files. Equal files have equal
times, so no old file is missed. The times are only compared with each other, and need not increase. Above 32 files, two cycles whose ranges overlap, as with constant
times, count as sharing a file. Records of 0.5.0 have no summaries, and wait while any site's key is unchanged.

**What stays open.** A site that rewrites while an earlier time's retrain is unfinished looks like a correction, [until the next period begins](next-period-counts-as-correction.md). [Files that no retrain has listed](unlisted-cycle-passes-as-new.md) need their modification times.

**Tests.** `tests/nodes/coordinator/test_recurring_files.py` and `tests/nodes/coordinator/test_simulated_writer.py`.

**Cost.** A late site delays the publication, and a directory that keeps files from cycle to cycle needs `--allow-older`. A summary takes up to about 190 bytes,
by its encoding. The time is not measured.
