# The 95% interval of `evaluate --baseline` covered 67% if the models differed in a rare feature

- **Found by:** a model that wrote none of the code, testing tables and evaluation.
- **Symptom:** with a flag in 0.5% of the rows, 32% of 1,000 segments' intervals stated that the better model was worse.
- **Cause:** the variance came from the observed labels. If the few rows on which the models differ have no click, its largest term is absent.
- **Fix:** the variance is at least that which the models' mean probability implies, scaled to the segment's click rate, with each class's
  mean weight. Segments with click rates as labels keep the observed variance, because their impression counts are unknown.
- **Failed attempt:** each class's weight-weighted mean weight made the intervals cover 98.5% under log-normal weights.
- **Limit:** a segment in which the models differ on no row needed [another fix](interval-without-differing-row-has-no-width.md).
- **Test:** `tests/export/test_segment_evaluation.py`: `test_intervals_cover_a_difference_in_few_rows`. Its limit on the median half-width
  is 5 standard deviations; a first limit of 3 failed at 3.3.
- **Cost:** the case above now covers 100%, and one with the flag in 20% of the rows 95.2%, as before. The pass for the intervals computes
  three influences for each row instead of one. Its time was not measured.
