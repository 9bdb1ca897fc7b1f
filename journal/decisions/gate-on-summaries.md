# The release gate on summaries

## Problem

After a sampled check, the gate scores the fit samples. They were drawn for the Hessian, which does not depend on the labels. The gate's
evidence is the number of clicks, and a sample of 3% kept 3% of them. An independent test found four wrong decisions, each with a control
in memory:

| Case | On summaries | In memory |
|---|---|---|
| Shuffled labels, window 24, 3,000 clicks an hour, 2 workers of 12 MB | 5 of 6 published | 0 of 6 |
| A model 2% worse, 2,000 clicks, 6 MB | 6 of 32 published | 0 of 16 |
| A better model, 400 clicks, 3 MB | 2 of 25 rejected | 0 of 23 |
| 50 rows with 20,000 copies each | 1 of 12 rejected | 6 of 12 |

The wrong guess was that a sample which certifies a gap of 1e-8 is large for any purpose. The certificate rests on exact sums at the
anchor, and needs few rows if the anchor is near the optimum. The gate's sums have no such term.

## Options

| Option | Result |
|---|---|
| Correct the losses with the anchor's loss and gradient | Not built. It covers cases 2 and 3 only, and the gate limits each row's loss, which the exact sums do not |
| Keep exact histograms of the margins at the anchor | Not built. They describe neither the candidate nor the model in service |
| Scale each sample's classes to their exact weights | Not built. It is biased where a summary has about one click, as with many small files |
| Widen the gate's margins by the sampling noise | That is case 1: the gate passes for lack of evidence |
| Draw an eighth of each sample from each label | Chosen. Rare clicks are all kept. The proof holds for any probabilities |
| Read the files if the samples still lack rows | Chosen too, for tiny limits and files sorted by label |

The second rule compares variances of the difference of the two classes' means, for each judged snapshot. The sampling may add a quarter
to that of all rows, or as much as 2,000 rows have. The sums are computed from every row's probability when a summary is made. They travel
with the check's other fields, because the gate's own sums are not recorded, and a replay must reach the same decision.

The fourth case had a cause of its own, also in memory: copies were counted among the scored rows, without the rows that those stand for.

## Cost

The share of a sample that follows leverage falls from 7/8 to between 3/4 and 7/8. A read for the gate covers the whole window, although only
the judged snapshots need it: case 1 now reads 25 hours.

## Results

The same scripts, once each:

| Case | Wrong decisions | Decided after a sampled check |
|---|---|---|
| Shuffled labels | 0 of 6 | 0 |
| A model 2% worse | 0 of 16 | 10 |
| A better model | 0 of 23 | 17 |
| Copies | 12 of 12 rejected | 12 |
