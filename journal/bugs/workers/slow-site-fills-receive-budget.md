# One site's slow uploads stopped another site's model

Found by a model that wrote none of the code, testing the fixes of timeouts. Four workers of one site uploaded the sums of 16 million ids over
2 MB/s. A dense model of another site, which otherwise took 2 s, was in its second round after 90 s.

**Cause.** [The receive budget](slow-uploads-are-repeated-as-stalls.md) had one queue. It assumed that admitted messages finish soon, so every
message above 128 KiB waited behind the slow ones.

**Fix.** Messages are grouped by their sender's site and by their size, in classes of a factor of 8. Each group may receive one message beyond the limit.

**Result.** The dense model is published after 4 s.

**Test.** `test_slow_upload_that_fills_the_budget_does_not_block` and the generated test of groups, in `tests/nodes/transport/test_receive_budget.py`.

**Cost.** The bound is 512 MiB plus one message for each site and size class; the memory was not measured. Within one site, a message still waits
behind slow ones of its own size class.
