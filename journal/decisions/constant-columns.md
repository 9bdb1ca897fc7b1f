# Carrying the reference across constant columns

A constant column's scale comes from the penalty alone. When an hour flag went from 0 to 1, it moved by hundreds of such deviations,
and the whole reference was dropped. Round 1 then had no step.

Now only that column's row is replaced, by that of an independent column with this hour's moments. Leader and workers derive this
from the two bases, so no new reference crosses the network, and records need no new field. An indicator whose deviation
changes by more than 1.2 times takes the new scale and keeps its correlations. Rescaling every column was not tried: a
heavy-tailed column's variance comes from rows without curvature, and a site's own indicators would follow the site's share.

Mean warm rounds over 6 hours of 400,000 x 30 in all. A campaign covers 5% of the rows for 7 hours, and one starts every 3.

| Window | No such columns | Hour flags: before, after | Campaigns: before, after |
|---|---|---|---|
| 1 hour | 3 | 4.5, 3.3 | 3.7, 3 |
| 6 hours | 2 (3 before the intercept shift) | 4, 4 | 3.5, 3 |
| 24 hours | 2 | 2.3, 2.3 | 4.3, 3 |

These hours and campaigns change the click rate, so a new coefficient must be learnt, which the first column does not need. Flags
without an effect cost no round in a window of 1. **In longer windows, campaigns still cost one round more than no campaigns.**

A new hour's flag in a short window is collinear with the others, so the independent row is wrong. I expected pooling in round 2
to save a round there, and it did not. It stays, because it saves the second Hessian pass, and one round in 6 with campaigns.
