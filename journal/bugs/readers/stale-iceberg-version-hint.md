# A stale `version-hint.text` selected replaced rows

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** A writer stopped between its commit and the update of the hint, and `train` read the overwritten rows. Compressed metadata, and
a hint with a line break, were refused.

**Cause.** PyIceberg's `StaticTable` takes the hint as the version, and knows one suffix.

**Fix.** `_find_current_metadata` probes upwards from the hint, with each suffix, and lists the directory if the hinted version is absent.

**Test.** `test_iceberg_version_hint_is_only_a_hint`.

**Cost.** At least five more metadata requests for each listing. The time was not measured.
