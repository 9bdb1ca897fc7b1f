# Replaced splits stayed in memory until a garbage collection

**Found by** a model that wrote none of the code, testing hourly candidates on real processes.

**Symptom.** From about the ninth hour, 29 to 96 loads exceeded a limit of which the window took half, each after 1 s.

**Cause.** A nested function of `_wait_for_memory` called itself, so every load was in a reference cycle with its splits.

**Fix.** It is a loop.

**Tests.** `test_replaced_splits_free_their_memory_at_once` and the generated test of `tests/readers/test_memory_budget.py`, which disable the garbage collector and expect a zero counter.

**Cost.** None.
