# The interval of `evaluate --baseline` had no width in a segment without a differing row

- **Found by:** a model that fixed [the intervals for rare features](interval-is-too-narrow-for-rare-feature.md).
- **Symptom:** Where the models differ on about one row of a segment, the 95% intervals covered 69%.
- **Cause:** The variance came from the segment's own rows, and over a third of such segments have none that differs.
- **Fix:** A count of 0 is consistent with an expected count of 3, so a half-width is at least the effect of three rows. A row's effect is the root of the rows' mean
  variance, weighted by that variance, over all the data.
- **Limit:** if the models differ on no row of all the data, the interval still has no width.
- **Test:** `tests/export/test_segment_evaluation.py`: `test_intervals_cover_a_difference_in_few_rows` and `test_intervals_cover_every_metric_if_segments_lack_the_differing_rows`.
- **Cost:** A segment in which the models cannot differ now has a narrow interval around 0 instead of none. Time was not measured.
