# Profiles above the message limit were resent without end

A model that wrote none of the code found it, testing retrains. With a long-tailed text column, a worker's part had 74 MB.
The leader closed the connection about 240 times in 120 s.

**Cause.** One part held the profiles of all of a worker's splits. Its repeat timeout ignored their size. A relay's batch had
no byte limit either, which was found by reading the code.

**Fix.** A part takes no further profile once it has 16 MiB, and the rest follows in later parts. One split's profile keeps
the most frequent spellings that fit in 16 MiB. The repeat timeout counts the profiles. A relay divides a batch into
submissions of 16 MiB, each with its own Hessian sum.

**Tests.** `test_profiles_are_divided_among_bounded_parts` in `tests/nodes/worker/test_bad_files.py`, and
`test_large_parts_are_divided_among_submissions_within_the_message_limit` in `tests/nodes/relay/test_aggregation.py`.

**Cost.** A relay encodes each answer once more, which was not measured. A split with over 16 MiB of distinct spellings does
not count its rarest ones. The reproduction publishes after 16 s.
