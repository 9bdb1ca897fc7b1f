# After an upgrade and a revert, a retrain with other features returned the old retrain

A model that wrote none of the code found it while testing the previous fixes to requests and sampling rates.

**Cause.** A record omits settings above 4096 bytes, and two omitted settings compared as equal.

**Fix.** Such a record is compared by its `settings_digest`.

**Test.** `test_long_settings_of_a_record_of_format_version_3_are_compared`.

**Cost.** None.
