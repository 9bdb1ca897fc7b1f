# A CSV part that was cut within its last cell loaded

Found by a model that was listing the evidence of truncation that files already hold.

**Symptom.** A part that was cut to `1,2.7` from `1,2.75`, with any number of lost rows after it, was a valid table.

**Cause.** A missing final line break was accepted everywhere, because editors and some programs omit it.

**Fix.** It is refused in a part with Spark's name, because Spark ends every line.

**What remains.** An attempt also refused a numbered part if an adjacent one had a final line break. That [refused complete parts](header-only-part-refuses-neighbours.md), and was removed.
A cut part equals a complete one that an editor saved. `test_cut_part_without_a_job_id_is_refused` is an expected failure.

**Test.** `test_part_that_is_cut_within_its_last_cell_is_refused` and `test_files_of_a_writer_that_omits_the_last_line_break_are_read` in `tests/readers/test_hadoop_checksums.py`.

**Cost.** One request each time an uncompressed remote Spark part above 2 MiB is opened. Not measured.
