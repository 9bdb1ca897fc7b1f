# A window found no older hour for `ts=2027-03-01T06:00:00`

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** `--window 3` trained on one hour, with exit status 0.

**Cause.** Older partitions were named in three fixed spellings, of which none matched the pattern.

**Fix.** A time is formatted with the pattern, and the name is used if it reads back as the same time.

**Test.** `test_window_of_a_timestamp_key_has_every_spelling`.

**Cost.** Not measured.
