# One model's stalled listing delayed the others

A model that wrote none of the code found it, testing follow-ups and schedules. With four pending retrains of another model
on a stalled prefix, `default` was published 82 s after its marker.

**Cause.** One loop listed the waiting retrains in sequence.

**Fix.** Each waiting retrain has its own task.

**Test.** `tests/nodes/coordinator/test_schedule.py::test_stalled_listing_delays_no_other_waiting_retrain`.

**Cost.** The same case now took 0.7 s. Each waiting retrain can occupy a thread.
