# A schedule publishes a cancelled retrain once its record has expired

Found by a model that wrote none of the code, testing suspicions from a reading of it.

**Symptom.** A schedule's pattern was coarser than its interval, and its retrain was cancelled. After 100 other retrains, the
schedule submitted it again, and it was published.

**Cause.** The cancellation was stored only in the retrain's record. Expiry kept the model's highest cancelled revision, but not the id,
so neither the schedule nor a request without `revision` was compared with it. A failed retrain was repeated in the same way.

**Fix.** The schedule's last retrain does not expire. A publishing retrain that expires while it is cancelled leaves its id and its revision in
`ModelRecord.expired_cancellations`, and a new record of that id starts from them. Each model keeps the last 2,100.

**Tests.** `test_expired_cancellation_holds_until_a_later_request` in `tests/control/test_expired_decisions.py`, and the scenario
"expired cancellations" of `tests/control/search.py`.

**Cost.** One id and one integer in the model's document for each such cancellation; not measured. A leader of 0.5.0 drops them.
