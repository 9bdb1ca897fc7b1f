# An id model on 100 machines

## Question

Written before any machine was started.

Do 100 machines with 2 cores and 8 GB, in 4 sites, retrain 2 billion rows with 13 numeric and 26 id columns and 16M coefficients in 300 s warm,
and within 600 s when a tenth of them is lost, in at most 20 rounds warm and 30 cold? One [worker](../decisions/id-optimizer.md), one
[relay and the leader](../decisions/id-rounds.md) were measured separately on one machine. That cannot show what vectors of 64 MB cost between
distant sites, nor whether the certificate holds at `id_l2` = 1.5e-8. The loaded rows take over 300 GB of memory.
