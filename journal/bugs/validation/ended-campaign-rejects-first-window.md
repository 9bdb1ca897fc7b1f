# A campaign that had ended made a first window's ids look shuffled

A model that wrote none of the code found it, testing [the check of a first window's ids](shuffled-ids-pass-in-first-window.md). One strong ad had 15% of the older hour and none of the newer one, which was rejected.

**Cause.** That ad had most of the field's gain and most of the pairs of rows, so both fell.

**Fix.** A second version also required that the labels' slope on the field's term in the candidate be certainly below 1/2. It still rejected the end of a promotion, so the whole check was reverted.

**Test.** `test_a_campaign_with_a_large_effect_may_end_in_a_first_window` in `tests/validation/test_id_information.py`.

**Cost.** Shuffled ids pass in a first window.
