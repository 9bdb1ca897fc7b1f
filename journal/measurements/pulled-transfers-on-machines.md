# Pulled transfers and real files on separate machines

## Questions

Written before any machine was started.

1. Does the id model of 2 billion rows finish on 100 workers with pulled transfers, and what limits a round then? Release 0.5.1 saved one round in 600 s,
   although its fixes had passed on one machine. The vectors of 100 workers do not fit in one machine's memory at full size, and loopback has no TCP window of 200 ms.
2. Does the main job give the right model on Spark-like files with nulls, from separate disks, and how long does a worker of that size take? A rehearsal of 17 machines answers this, and checks the scripts.
