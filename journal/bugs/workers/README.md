# Bugs: waits, listings and workers

- [A retrain with an absent column stayed delayed while one worker was frozen or had no files](absent-column-delays-retrain.md)
- [Cancelling a retrain in round 1 made another model's retrain hang](cancelled-retrain-blocks-other-models.md)
- [A worker whose clock had been ahead kept its name against its successor](clock-decides-which-process-keeps-name.md)
- [A large worker in a crash loop kept a retrain waiting without end](crash-loop-extends-wait-for-large-worker.md)
- [Two delayed retrains reset each other's timeouts](delayed-retrains-alternate-without-timeout.md)
- [Beyond memory, a distant model in service made every contribution malformed](distant-served-model-is-malformed.md)
- [An encoded window waited for a snapshot on no worker](encoded-window-waits-for-snapshot-on-no-worker.md)
- [A retrain waits 20 to 25 s if every relay of a site has stalled connections to the leader](every-relay-has-fault.md)
- [Each model name leaked about 12 MB in every worker](finished-models-leak-worker-memory.md)
- [The buffers of a Hessian in float64 grew with the threads](float64-panels-grow-with-threads.md)
- [From about 1,000 features, matrices exceeded the memory limit (partly open)](freed-matrices-exceed-memory-limit.md)
- [A designated worker that was hashing its files was excluded as silent](hashing-worker-is-excluded-as-silent.md)
- [Hung CSV files kept their workers from loading any other file](hung-csv-files-block-healthy-files.md)
- [One hung file kept its worker from profiling any other](hung-file-blocks-profile-round.md)
- [A hung file kept a round open past every timeout](hung-file-keeps-round-open-past-deadline.md)
- [A hung listing blocked every model's retrains](hung-listing-blocks-queue-as-committing.md)
- [Parquet files that hung midway blocked their worker's other files](hung-parquet-files-block-healthy-files.md)
- [CSV files that hung midway blocked their worker's other files](hung-sector-blocks-healthy-csv-files.md)
- [The id dictionaries of a window exceeded the memory limit](id-dictionaries-exceed-memory-limit.md)
- [Beyond memory, an id round and its loads waited for each other](id-round-and-loads-wait-for-each-other.md)
- [The vectors of an id model exceeded the memory limit](id-vectors-exceed-memory-limit.md)
- [Invalid files starved the profile round's queue](invalid-files-starve-profile-queue.md)
- [A relay that lagged by under a second disabled healthy workers](lagging-relay-disables-workers.md)
- [An id round was idle for 5 s for each MB of an answer that a relay had dropped](lagging-relay-drops-id-answer.md)
- [A large row group or batch exceeded the memory limit](large-row-group-exceeds-memory-limit.md)
- [A late file with a null was refused](late-file-with-null-blocks-coverage.md)
- [A late first receipt made a slow, working link count as stalled](late-first-receipt-changes-path.md)
- [During an upgrade, a late worker of release 0.5.0 blocked an id model's retrain](late-old-worker-blocks-id-retrain.md)
- [Slow steps on contended cores](leader-blas-threads.md)
- [A leader omitted a worker that only its peers reached](leader-omits-worker-that-peers-reach.md)
- [A leader that lost only large packets to a site did not hand over](leader-with-mtu-black-hole-keeps-its-term.md)
- [A load exceeded the memory limit after a timeout](load-exceeds-memory-limit-after-timeout.md)
- [On workers' disks, a lost partition that `where` cannot match delays the retrain (open)](lost-partition-delays-other-model.md)
- [32 hung files cost all of a worker's copies (partly open)](many-hung-files-disable-healthy-copies.md)
- [100 concurrent models beyond memory hardly advanced](many-models-beyond-memory-hardly-advance.md)
- [A standby relay of release 0.5.0 did not defer the new id format](old-standby-relay-blocks-id-retrain.md)
- [A healthy snapshot failed as having no clicks while the only shard with clicks was down](only-click-shard-down.md)
- [The bound on open files slowed loads although memory was free](open-file-bound-slows-loads.md)
- [The open files of concurrent loads were not counted](open-small-files-are-not-counted.md)
- [Each chunk above the memory limit waited 1 s](oversized-chunk-waits-for-timeout.md)
- [Profiles above the message limit were resent without end](oversized-profile-part-is-resent-without-end.md)
- [A delayed inventory replaced a newer one](overtaken-inventory-hides-files.md)
- [A large Parquet footer exceeded the memory limit](parquet-footer-exceeds-memory-limit.md)
- [While a partial model was in service, an idle worker ignored SIGTERM](partial-model-delays-exit.md)
- [The memory limit ignored the matrices of methods without local steps](pooled-matrices-are-not-counted.md)
- [Probe processes outlived their worker](probe-processes-outlive-worker.md)
- [A lost data root was reported as a missing marker](publication-waits-for-listing-past-deadline.md)
- [Files that hung after their probe kept their worker's memory](read-that-hangs-after-probe-keeps-memory.md)
- [A relay that was cut from the leader prevented the handover](relay-cut-from-leader-prevents-handover.md)
- [After a lost probe, a relay withheld every request from a worker](relay-withholds-requests-after-lost-probe.md)
- [Replaced splits stayed in memory until a garbage collection](replaced-splits-stay-in-memory.md)
- [A worker in a restart loop delayed the retrain until its deadline](restart-loop-delays-retrain-until-deadline.md)
- [A restart of a pool's largest worker failed a retrain, or shortened its window](restart-of-large-worker-fails-retrain.md)
- [A restarted worker waited for the next round before it reloaded](restarted-worker-waits-for-the-next-round.md)
- [Loads that resumed after a stall waited for each other's memory](resumed-parsers-wait-for-each-other.md)
- [A paused worker was not readmitted when it resumed](resumed-worker-is-not-readmitted.md)
- [A retrain whose record did not fit on the disk starved lower priorities](retried-retrain-starves-lower-priority.md)
- [A file that had been invalid was trained on without its categories](returning-large-worker-skips-profile.md)
- [Each dictionary of an Arrow stream on S3 takes a serial request (open)](s3-arrow-dictionaries-take-serial-requests.md)
- [No batch of a remote Arrow stream with 7 or more dictionary columns was measured](s3-arrow-stream-with-dictionaries-is-not-measured.md)
- [Text columns made a compressed Arrow file on S3 5 to 8 times slower (request count open)](s3-arrow-text-columns-take-serial-requests.md)
- [A panic of the S3 client hung the leader's tasks](s3-client-panic-hangs-leader.md)
- [An error document with status 200 ended an S3 listing](s3-error-document-ends-listing.md)
- [One S3 key with `//` kept every window pending](s3-key-with-double-slash-blocks-windows.md)
- [Listings ignored an address range in `NO_PROXY`](s3-listing-ignores-no-proxy-range.md)
- [A reset in the body of an S3 listing was not retried](s3-listing-is-not-retried.md)
- [An endpoint with a default port or capitals failed every listing](s3-listing-signs-another-host-header.md)
- [A second model evicted a window far below the memory limit](second-model-evicts-window-below-memory-limit.md)
- [Data that returned after a partial follow-up was never trained on](second-return-starts-no-follow-up.md)
- [A slow shard made the model miss its deadline](slow-data-is-awaited-up-to-the-deadline.md)
- [A worker with slow handshakes kept its name against a later process](slow-handshake-reverses-process-order.md)
- [A standby's stale copy was trained on while the primary was still listing its disk](slow-listing-lets-stale-standby-train.md)
- [A worker kept a slow relay beside a healthy one](slow-relay-is-never-bypassed.md)
- [One site's slow uploads stopped another site's model](slow-site-fills-receive-budget.md)
- [Slow uploads were taken for stalls and repeated](slow-uploads-are-repeated-as-stalls.md)
- [One small invalid shard failed a retrain while the other workers were cut off](small-invalid-shard-fails-retrain-during-cut.md)
- [One worker's memory limit made a file invalid for the pool](small-worker-invalidates-large-pages.md)
- [Each speculative task held its own matrices](speculative-tasks-each-hold-matrices.md)
- [One model's stalled listing delayed the others](stalled-listing-blocks-other-models.md)
- [A standby hid an unreachable designated worker from the handover](standby-hides-unreachable-designated-worker.md)
- [After a storage outage of 30 s, a worker did not list its files for minutes](storage-outage-suspends-listing.md)
- [A pause of a worker's disk cost its rows after 15 s](storage-pause-on-own-disk-drops-rows.md)
- [A worker's resident size grew with a summarized window](summarized-window-fragments-heap.md)
- [`train` reported S3 throttling as bad input](train-reports-s3-throttling-as-bad-input.md)
- [`train` never ended after its files were compacted](train-waits-forever-after-compaction.md)
- [An unreadable column of one model blocked the others](unreadable-column-blocks-other-model.md)
- [Unreadable small files blocked their packed splits](unreadable-small-files-block-their-packs.md)
- [Workers of an earlier release exceeded their limit by 1.2 GB (not reproduced)](unreproduced-memory-excess.md)
- [A worker that was uploading was excluded as silent](uploading-worker-is-excluded-as-silent.md)
- [A warm id retrain exceeded the memory limit](warm-id-retrain-exceeds-memory-limit.md)
- [One wide model made a small one wait for its whole retrain](wide-model-stops-small-model.md)
- [A worker that was restarted with another site or shard was never used](worker-changes-site.md)
- [Workers bypassed a restarted relay until the id retrain ended](workers-bypass-restarted-relay.md)
