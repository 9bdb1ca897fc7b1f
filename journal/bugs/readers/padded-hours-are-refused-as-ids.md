# Snapshots at 12:00 and 18:00 were refused as ids

- **Found by:** a model that wrote none of the code, testing the fixes of readers, categories and evaluation.
- **Symptom:** A window of `%Y/%m/%d/%H` was refused from the second day. So were the minutes 15, 30 and 45.
- **Cause:** [Recurring numbers without a leading zero](keyless-id-is-read-as-the-hour.md) counted as ids, but padding does not show from 10 on.
- **Fix:** The check is deleted. Limiting it to numbers below 10 would still refuse unpadded business hours.
- **Test:** `test_window_of_hours_without_a_key_needs_no_pattern` in `tests/datasets/test_known_issues.py`.
- **Cost:** Keyless ids below 24 are read as hours again.
