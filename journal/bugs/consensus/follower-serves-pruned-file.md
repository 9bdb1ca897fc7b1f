# A follower serves a coefficient file for about 0.1 s after its prune

**Found by** checks of clients' histories, and reproduced on three healthy replicas by a model that wrote none of the code.

**Cause.** A replica confirms the head only for a digest that it does not know. That route needs no quorum and may be cached, and the bytes are those of the version.

**Fix.** None in the code. The manual said only that the file answers 404, and now says when.

**Test.** None, because it is a race.
