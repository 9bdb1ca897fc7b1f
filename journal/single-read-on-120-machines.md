# One read of 2 billion rows on 120 machines

## The question
Does the sampled check pass after one read of 2 billion rows x 400, and is the retrain then within the reading time plus 60 s?

One machine cannot answer that. The check's slack depends on the sampled rows for each feature, over all workers: about 800,000 at full
size, which takes 600 GB of memory, against at most 2,000 in the runs with 400 features on one machine, which needed four reads.
The pilot's pause, the memory of an 8 GB machine and the leverages' share of two slow cores are also unknown. Fewer machines would lower
the rows for each feature in proportion. 100 machines cannot hold an hour (26.2 GB each), so the smallest cluster has 120 workers.
