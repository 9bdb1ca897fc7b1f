# An overridden partial model gets no follow-up after a rejected repetition

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** A partial retrain and its repetition were rejected, and the first was overridden. With every worker back, `retrain
--wait` succeeded, and the coverage stayed at 95%.

**Cause.** A repetition stands for the last retrain of its chain of follow-ups, and only that id was compared with the model in
service.

**Fix.** If the last retrain was rejected and lacked data, any retrain of the chain counts as the one in service.

**Test.** `test_overridden_partial_model_gets_a_follow_up_after_rejected_repetitions` in
`tests/nodes/coordinator/test_unpublished_partials.py`.

**Cost.** None.
