# A cancellation without a revision was acknowledged and forgotten

**Found by** a model that wrote none of the code, testing the control plane. A pause had ended the schedule's retrain. Its cancellation got 200, and
it was published after `model resume`.

**Cause.** A write whose effect seemed to be in place was recorded only if it had a revision. The search then showed the same for a pause and a site's
suspension, which a delayed resumption undid. A watermark reset without an effect was never recorded.

**Fix.** Each is recorded, unless its revision shows that an equal write has followed it. Writes are checked by [one
rule](../../decisions/write-order.md).

**Test.** `test_cancellation_without_a_revision_outlasts_a_pause` in `tests/control/test_write_order.py`, and the scenarios `ordered cancellations`,
`ordered pauses` and `ordered suspensions`.

**Cost.** The cancellation of a failed retrain gets 409 if it may precede that retrain's last request, as that of an unfinished one does. A delayed
copy without `revision` can make one concurrent write get 409.
