# One row of another segment made a segment's interval 360 times as wide

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** With one cell of 9999 in site a, the unchanged site b had -0.024 [-3.57, +3.53] instead of [-0.033, -0.014]. Large weights in site a widened it too.
- **Cause:** Each interval had [a floor](interval-without-differing-row-has-no-width.md) from the largest rows of all the data, which assumed that segments are samples of one population.
- **Fix:** The floor is deleted. A segment in which the models agree on every row has no interval.
- **Test:** `test_intervals_of_a_segment_do_not_depend_on_other_segments` in `tests/export/test_segment_evaluation.py`.
- **Cost:** The limit in that entry.
