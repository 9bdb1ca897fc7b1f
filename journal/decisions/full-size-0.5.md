# Release 0.5.0 on separate machines

## Questions

Written before any machine was started.

1. Does a replica still fsync everything that it confirms? Power loss was last tried on 0.1.0, and the archive, the records and the
   election have changed since. A killed process leaves its page cache behind, so one machine cannot answer this. Three replicas and a
   few workers can.
2. Do 800 machines retrain 2 billion rows x 400 in 8 s warm, and in 15 s with slow and dead machines, delayed replies and a frozen
   leader? [The last run](../measurements/eight-hundred-machines.md) took 8.9 s and 17.4 to 18.9 s, three releases ago. Its bottleneck, the feedback between
   a slow leader and the workers' queues, appeared neither in the simulation nor on 200 machines. The rows take 3.2 TB of memory.

## 800 machines were not available

The request for 821 machines was refused: the provider's limit was 500 at the time. So question 2 is put to 432 machines with 4 vCPUs, each
with two workers on two of its cores. That keeps the rows, the worker's size and the leader's load. A disk holds two copies of two hours only
if a worker has at most 2.33M rows, so there are 864 workers instead of 800.
