# A part with only a header made complete parts count as truncated

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** A writer that joins rows by line breaks after a header line wrote one part without rows, and its other parts were refused. So was a Spark part with blanks or Ctrl-Z after its last line break.
- **Cause:** [The check](csv-part-cut-within-its-last-cell.md) inferred a writer's convention from the last byte of an adjacent part.
- **Fix:** The comparison with other parts is deleted. In a part with Spark's name, blanks and Ctrl-Z may follow the line break.
- **Test:** `test_part_with_only_a_header_may_end_unlike_the_others` and `test_part_that_is_cut_within_its_last_cell_is_refused` in `tests/readers/test_hadoop_checksums.py`.
- **Cost:** Another writer's part that is cut within its last cell loads again.
