# A campaign that had ended made a first window's ids look shuffled

A model that wrote none of the code found it, testing [the check of a first window's ids](shuffled-ids-pass-in-first-window.md). One strong ad had 15% of the older hour and none of the newer one, which was rejected.

**Cause.** That ad had most of the field's gain and most of the pairs of rows, so both fell.

**Fix.** The labels' slope on the field's term in the candidate must also be certainly below 1/2. The remaining ads keep a slope of about 1.

**Test.** `test_a_campaign_with_a_large_effect_may_end_in_a_first_window` in `tests/validation/test_id_information.py`.

**Cost.** Fewer shuffled hours are found; that entry has the figures.
