# A pause while the clock was ahead lost the future due times

**Found by** a model that wrote none of the code, testing [the release of future due times](future-retrain-of-dated-name-stays-pending.md). The operator paused, corrected the clock and resumed.
Two of the three due times that had fired early never fired again. Release 0.5.0 did the same.

**Cause.** A pause released the last due time, and the others only if the clock had already been corrected.

**Fix.** It releases each due time that names the snapshot of a retrain which it ends. Only the current due time fires, so a past one stays unfired.

**Limit.** A pause by settings with another pattern releases only the last.

**Test.** `test_pause_while_the_clock_is_ahead_loses_no_due_time` in `tests/control/test_recurring_names.py`.

**Cost.** No further read or write.
