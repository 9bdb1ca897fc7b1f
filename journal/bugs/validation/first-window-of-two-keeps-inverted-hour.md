# A cluster's first window of two keeps an inverted hour

**Found by** a model that wrote none of the code, testing windows.

**Symptom.** The first published model had the largest coefficient 0.010, against 0.578 without the inversion, and nothing was skipped.

**Cause.** The two hours cancel, and there is neither a baseline nor a majority. Only `train` [lets the named snapshot decide](window-of-two-keeps-inverted-hour.md).

**Not built.** A cluster could decide as `train` does. But if the newest hour is the inverted one, it would publish an inverted model, store a verdict against the
healthy hour, and judge later hours by the inverted one. Rejecting the window needs a new gate measure in the stored report. Neither was tried.

**Test.** The expected failure `test_first_window_of_two_does_not_publish_a_cancelled_model` in `tests/validation/test_windows.py`.

**Closed.** [A tie is rejected](../../decisions/gate-contradictions.md), and the test passes.
