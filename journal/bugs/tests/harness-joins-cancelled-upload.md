# The fault harness joined a cancelled upload with the next message

**Found by** `make faults FAULT_OPTIONS='--models --ids'`, whose proxy logged "Invalid UTF-8 encoded string" once and closed that connection.

**Cause** (inferred from the code). The proxy's parser did not know the text frame that cancels a long message, so it completed the message with later frames.

**Fix.** It forwards a cancelled message's frames, and decodes none of them. No limit, timing or workload has changed.

**Test.** `tests/faults/test_frame_parser.py`.

**Cost.** None.
