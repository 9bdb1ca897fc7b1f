# A marker in a table's directory `hour=9` was not found

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** A window of 6 with `label_marker` skipped the hours 7 to 9. No marker was found below Iceberg's `data`.

**Cause.** The snapshot's name, which is padded, was used as the path.

**Fix.** If the path has no marker, the directories below the table and below `data` are compared with the name in the type of each key.

**Test.** `test_marker_is_found_in_the_writers_directory`.

**Cost.** A listing for each key when the path has no marker. The time was not measured.
