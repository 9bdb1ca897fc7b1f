# A model's delayed first request was published after its deletion

**Found by** a model that wrote none of the code, testing the control plane. The request was delayed in a paused follower, and `model delete` exited
0. The request then got 200.

**Cause.** The deletion of a model without a record returned before it recorded its revision.

**Fix.** Every deletion records it. A copy of a deletion that has succeeded also gets 200 now, until the model is created again.

**Test.** `test_deletion_of_an_unknown_model_refuses_its_delayed_first_request` in `tests/control/test_write_order.py`, and the scenario `ordered
deletions`.

**Cost.** Such a deletion uses one of the 1,000 recorded ones.
