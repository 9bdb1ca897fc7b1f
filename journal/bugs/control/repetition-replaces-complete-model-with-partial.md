# A repetition after a chmod replaced a complete model by a partial one

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
One of 12 workers was dead, and the coverage in service fell from 1 to 0.917.

**Cause.** The [follow-up for other change times](repeated-retrain-ignores-replaced-file.md) could publish at `minimum_coverage`, although its
files may be those of the model in service.

**Fix.** Such a follow-up fails if it would publish less coverage than the model in service has. Repeating the request runs it again.

**Test.** `test_follow_up_does_not_publish_less_coverage_than_the_model_in_service` in `tests/nodes/coordinator/test_file_change_detection.py`.

**Cost.** A file that was replaced with its size and modification time is published only once the missing data has returned.
The stored input gains `keeps_coverage`, with a default.
