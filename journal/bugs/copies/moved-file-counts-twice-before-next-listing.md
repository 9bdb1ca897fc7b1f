# A file that moved between two listings counted twice, or not at all

**Found by** a model that wrote none of the code, testing the rules for repeated listings. Without a root, one file moved to a shard whose worker
was paused. That worker resumed, and 30,000 of 27,000 rows were published before the source listed its disk again. My test showed the reverse too:
a file that left the late shard was omitted, with coverage 1.

**Cause.** The table joined listings from different times, and a small retrain ends within the 5 s between two listings.

**Fix.** Once a listing has gained a file, the next round closes only after every connected worker of each shard has listed its disk again. A worker echoes
the number of the leader's request, so no clock is compared. This applies only to shards that no root, manifest or exact row count defines.

My first version reacted only to new paths. A further review merged the rows into an existing file, so a new version of a file now counts too.

Two attempts to spare a frozen standby its 10 s were undone. Accepting any one worker of a shard let a lagging standby answer for its paused primary.
Asking only the primary missed the move if it then died, and compared its new listing with the standby's old one.

**Rejected.** Waiting one listing interval after a late shard would cost 5 s, and prove nothing for a slow listing.

**Test.** `tests/nodes/coordinator/test_file_ownership.py`, which has expected failures for the frozen standby, and for a primary that is paused for over 10 s.

**Cost.** For such shards, a round trip and a listing in the first round (not measured). A worker that does not answer is awaited for 10 s, and then its
listing stands, as that of a dead one does. `detnewton_rejections_total` counts the requests as `outdated_listing`.

**Closed** by [shard registrations](../../decisions/shard-registrations.md): only designated workers are asked, and a shard whose worker does not answer is missing.
