# An Iceberg window took the wrong days of an unpadded text key

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** The window of `2027-3-12` had `2027-3-9` and `2027-3-8`.

**Cause.** Manifests were read in the order of their bounds, which for unpadded text is not the order of the times.

**Fix.** Values are compared with their numbers padded. A padded upper bound still holds, because an unpadded date that sorts before it is
no later. A manifest with an unpadded bound is read at once. The first attempt read every manifest of a text key, which took 1.15 s instead
of 0.17 s for one hour of 20,000 files, and grew with the table.

**Test.** `test_window_of_unpadded_dates_is_chronological` and `test_iceberg_dates_with_mixed_padding_are_ordered_across_manifests`.

**Cost.** With an unpadded key, most manifests that span several partitions are read for each window. The time was not measured.
