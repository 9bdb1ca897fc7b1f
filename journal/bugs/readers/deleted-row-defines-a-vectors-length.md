# A deleted row defined a vector column's length

Found by a model that wrote none of the code, testing clients and connectors.

**Symptom.** A table was refused because of a malformed first row that had been deleted.

**Cause.** The probe of the length read the file without its deletions.

**Fix.** A file with deletions is probed through the reader that applies them.

**Test.** `test_deleted_row_does_not_define_a_vectors_length`.

**Cost.** The probe decodes a span of the column instead of a page. The time was not measured.
