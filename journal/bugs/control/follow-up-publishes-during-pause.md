# A follow-up publishes during a pause

Found by a model that wrote none of the code, testing suspicions from a reading of it.

**Symptom.** A schedule published a partial model, and the operator paused it. When the absent worker returned, a follow-up ran and
published files that had been rewritten meanwhile.

**Cause.** A pause ended only the attempts that the schedule had submitted. Nothing that starts or ends a follow-up considered it.

**Fix.** While a model's schedule is paused, by the command or by disabled settings, no automatic follow-up starts, and a running one is
discarded. It starts again after the pause if its deadline has not passed. A request for the same retrain still runs.

**Tests.** `test_follow_up_waits_for_the_end_of_a_pause` in `tests/control/test_expired_decisions.py`, and the scenario
"paused follow-ups" of `tests/control/search.py`.

**Cost.** A partial model stays partial during a pause, unless its request is repeated; not measured.
