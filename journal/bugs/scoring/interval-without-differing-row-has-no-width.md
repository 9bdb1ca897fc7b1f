# The interval of `evaluate --baseline` had no width in a segment without a differing row

- **Found by:** a model that fixed [the intervals for rare features](interval-is-too-narrow-for-rare-feature.md).
- **Symptom:** Where the models differ on about one row of a segment, the 95% intervals covered 69%.
- **Cause:** The variance came from the segment's own rows, and over a third of such segments have none that differs.
- **Fix:** Such a segment has no interval. The others cover over 92.5% in the tests.
- **Failed attempt:** a floor of three rows' effect, estimated from all the data, let [one segment widen all others](other-segment-inflates-interval.md).
- **Limit:** If the models also differ slightly on every row, a segment without one of the rare rows has too narrow an interval. Its rows equal those of a segment in which
  such rows cannot occur. If the models differ on no row of all the data, the overall interval has no width.
- **Test:** `tests/export/test_segment_evaluation.py`: `test_segment_without_a_differing_row_has_no_interval`, `test_intervals_cover_a_difference_in_few_rows` and
  `test_intervals_cover_every_metric_if_segments_lack_the_differing_rows`. `test_intervals_cover_a_difference_in_rare_rows_beside_a_small_one_in_all_rows` is an expected failure.
- **Cost:** A segment in which the models cannot differ has no interval, instead of [0, 0].
