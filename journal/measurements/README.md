# Measurements and reviews

- [The new scheduler under faults, with real processes](scheduler-fault-runs.md)
- [The queue and backups on 24 and 200 machines](scheduler-on-real-machines.md)
- [The queue and backups on 800 machines](eight-hundred-machines.md)
- [Release 0.5.0 on 864 workers, and under power losses](full-size-0.5.md)
- [Installations and upgrades of release 0.5.0](release-check-0.5.md)
- [The cost of the bug fixes after release 0.5.0](cost-of-fixes-after-0.5.0.md)
- [The reproductions of hangs and memory excesses, after their fixes](hangs-and-memory-recheck.md)
- [The release gate after the fixes, against release 0.5.0](gate-after-fixes.md)
- [Where the time of a retrain goes](where-the-time-goes.md)
- [Which of the optimizer's rules save rounds](optimizer-ablation.md)
- [`train` against its roofline](train-roofline.md)
- [The baseline commit](baseline.md)
- [Release 0.5.0 on the idle machine](idle-machine-0.5.md)
- [Figures of earlier releases and commits](earlier-releases.md)
- [Two billion rows on 800 machines](full-scale-run.md)
- [One read of 2 billion rows on 120 machines](single-read-on-120-machines.md)
- [1,000 workers across four sites](wide-area-latency.md)
- [Faults on separate machines](deployment-faults.md)
- [A pool of 1,000 workers on one machine](pool-on-one-machine.md)
- [100 consecutive hours on 1,000 workers](consecutive-hours.md)
- [Comparing fairly with other libraries](peer-comparison.md)
- [The fault harness](fault-harness.md)
- [What the fault suite found](fault-findings.md)
- [Intermittent test failures](intermittent-failures.md)
- [An independent check of the promises](independent-check.md)
- [The second independent check](independent-check-2.md)
- [The third independent check](independent-check-3.md)
- [Other inputs of each kind](other-inputs-check.md)
- [First-use review](first-use-review.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Structure review](structure-review.md)
- [The worker pool on 24 machines](pool-on-real-machines.md)
- [An id model on 100 machines](full-size-ids.md)
- [16 million ids through throttled relays, and 48 hours beyond memory](id-relays-and-48-hours.md)
- [The long checks after the bug fixes](checks-after-fixes.md)
- [The main job on 864 workers and an id model on 100, at release 0.5.1](full-size-0.5.1.md)
- [Pulled transfers and real files on separate machines](pulled-transfers-on-machines.md)
- [Where the leader stops scaling, at release 0.5.1](scaling-limits-0.5.1.md)
- [`train` and `retrain` on real layouts, against float32 files and glum](real-layouts.md)
- [Sealed snapshots, pulled transfers and `bootstrap` under faults](sealed-snapshots-under-faults.md)
