# `latest` never publishes if a due time falls between two sites' rewrites

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** `west` rewrote its files two due times before `east` in each cycle, and no model was published again. Release 0.5.0 published.

**Cause.** `record_new_sites` gave each site's files to a waiting retrain, which the next due time superseded. Some site then always had files of an earlier time.

**Fix.** Such summaries are marked as not accepted. Under a name without a period, a retrain takes the files if every site's are unaccepted, unchanged,
and of an earlier time. Taking them at once would combine two periods whenever one site misses a period, because the listings are the same in both cases.

**Test.** `test_latest_is_published_if_due_times_fall_between_the_sites_rewrites` in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** Such a model is published one interval after the last rewrite. Sites that miss alternate periods of `latest` look the same, and are combined.
