# A revert to a promoted candidate was labelled a promotion

**Found by.** A model that wrote none of the code, using the dashboard in a browser.

**Symptom.** Reverting to a candidate's version after its promotion showed "promotion of". A command that was copied from the dashboard had a
space in place of a tab delimiter.

**Cause.** Every direct copy of a candidate or of a rejected model counted as its promotion or override.

**Fix.** Only the first copy does. The command already spells the delimiter `\t`, and only lacked a browser test.

**Test.** `test_revert_to_a_promoted_candidate_is_no_promotion` and
`test_advised_command_keeps_a_tab_delimiter_when_it_is_copied`.

**Cost.** None.
