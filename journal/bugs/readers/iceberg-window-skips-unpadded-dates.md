# An Iceberg window took the wrong days of an unpadded text key

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** The window of `2027-3-12` had `2027-3-9` and `2027-3-8`.

**Cause.** Manifests were read in the order of their bounds, which for text is not the order of the times.

**Fix.** That order is used only for dates, times and numbers. The partitions of a text key are all listed, and sorted by their logical
time.

**Test.** `test_window_of_unpadded_dates_is_chronological`.

**Cost.** With a text key, every manifest that spans several partitions is read for a window or a schedule's check. The time was not
measured.
