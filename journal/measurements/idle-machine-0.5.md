# Release 0.5.0 on the idle machine

[The manual](../../docs/performance.md) has the figures. This entry has what went wrong, and what is still unexplained.

- **100 models** did not finish a cold hour of 1.5M x 400 in two attempts, of about 250 s and 390 s. I first suspected a deadlock, but the second log shows progress:
  60 models had saved round 1, 29 round 2, and 5 round 3. The last round's gather took 99 s. Workers logged 2,961 rejected messages, and 28 moves to a standby
  connection. With 100,000 x 20 on two cores, the same hour took 48 s, with 33 CPU seconds on the replica. The cause was not found.
- **Eight models beyond memory** used 1,182 CPU seconds on the workers, against 84 for one model, and 95 against 3.6 on the replica. They read the hour only 1.37 times,
  so computation limits them. A first attempt had no result after about 120 s.
- **`train` against 0.4.0 is inconclusive.** In the first pair of runs, the vCPUs waited under 2 s for the host, and the two releases were within 7%. In the later ones they
  waited 12 to 96 s, and this release was slower in all six comparisons, by 6% to 43%. Its retrains were faster in eight comparisons of nine.
- **Hosts differ.** glum took 10.0 s on one and 11.9 to 13.8 s on another, while `train` took 2.7 to 3.0 s on both.
- **Timeouts that were too short** cost the follower's kill in `many_readers`, the SIGTERM case of `single_read`, and the suite `small` of `rounds`.
- 1,000 workers logged 677 rejected messages in seven hours. Every gap was at most 1.4e-10.
