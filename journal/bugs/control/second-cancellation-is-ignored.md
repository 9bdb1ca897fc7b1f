# An id was published after its second cancellation had succeeded

**Found by** a model that wrote none of the code, testing requests on real processes.

**Symptom.** A retrain was cancelled, submitted again while its marker was absent, and cancelled again under its first id. That id was published once the marker returned.

**Cause.** The second cancellation was recorded on the failed retrain, and admission did not read it.

**Fix.** A waiting request that precedes such a cancellation fails if its files give it that id. A cancellation that was sent before the request is not recorded.

**Test.** `test_second_cancellation_of_an_id_ends_its_waiting_resubmission` in `tests/nodes/coordinator/test_waiting_decisions.py`.

**Cost.** None.

**Open.** After a first manifest, the resubmission has another id, and continues. `test_second_cancellation_ends_a_resubmission_with_a_first_manifest` is an expected failure.

Fixed by the state machine in `control/`. [The successor table](../tests/control-test-successors.md) names the test.
