# A first window ignored an offset that corrects for sampling (partly open)

A model found it while fixing other bugs of the release gate. One hour of a model's first window kept all non-clicks, and the others
a tenth. The offset corrected for that, but the hour was unfit for its click rate.

**Cause.** The model in service predicts each snapshot's click rate with its offsets. A first window has no such model.

**Fix.** Each snapshot's intercept is the logit of its click rate less its mean offset. The median intercept and a snapshot's mean offset
predict its click rate. Of two medians, the one farther from the snapshot's own applies, so a tie does not excuse lost clicks.

**Tests.** Those that start with `test_a_first_window` in `tests/validation/test_offsets.py`.

**Cost.** None.

**Still open.** If the sampling rate varies within one hour, its offset predicts the labels in the files. Another hour of the first window can then be unfit
for its normalized entropy. Generated traffic showed that once in 72 series, also before this fix. Its test is expected to fail.

**Failed attempt.** A snapshot whose offset varies less than another's needed only a tenth of the usual information. That published all 30 generated healthy windows, which
had all been rejected, but also all 30 whose newer hour had lost an informative offset. The two cannot be distinguished: an upstream prediction with two values that
becomes a constant gives the same columns and click rates. It was reverted.
