# Bugs: status, metrics and alerts

- [An operator's cancellation or pause was reported as a failure](cancellation-reported-as-failure.md)
- [A link without a target was reported as a changed file, with 0% of the data](dangling-link-reported-as-changed-file.md)
- [The delay alert missed a full disk](delayed-alert-misses-full-disk.md)
- [A deleted model was shown as never trained](deleted-model-shown-as-never-trained.md)
- [`status` showed no problem while a replica's certificate had expired](expired-certificate-shows-no-problem.md)
- [An expired retrain was shown with a duration of 0 ms](expired-retrain-shown-with-zero-duration.md)
- [A failure's alert stayed after the advised resubmission](failure-outlasts-its-resubmission.md)
- [A file name forged a suggested command in `status`](file-name-forges-suggested-command-in-status.md)
- [An automatic follow-up hides the failure of a request with another weight column](follow-up-hides-failure-with-other-weight.md)
- [An automatic follow-up hid the rejection of a newer hour](follow-up-hides-newer-rejection.md)
- [The wait for a frozen worker was shown as computing](frozen-worker-is-booked-as-computing.md)
- [A replica with a full disk reported a lost coefficient file](full-replica-reports-false-loss.md)
- [The dashboard showed an id model's retrain as a dense one](id-model-shown-as-dense.md)
- [A later request hid a late retrain](later-request-hides-late-retrain.md)
- [A mistyped column marked every worker as failed](missing-column-fails-workers.md)
- [A revert reset the client's model age](model-age-is-reset-by-revert.md)
- [The model in service linked to a retrain that "published no model"](model-links-to-failed-attempt.md)
- [A model that lacks a suspended site was shown as complete](model-without-suspended-site-shown-as-complete.md)
- [A lost quorum raised the alert that advises a restore](no-model-alert-fires-without-quorum.md)
- [An override of an older hour hid the newer hour's failure](override-of-older-hour-hides-newer-failure.md)
- [A pause made a daily model stale after 70 minutes](pause-resets-interval-and-raises-stale-alert.md)
- [A model whose schedule was set and paused through the API never became stale](paused-api-schedule-is-never-stale.md)
- [A pending retrain hid a rejection in the table of models](pending-retrain-hides-rejection.md)
- [The dashboard advised promoting a candidate with another label](promotion-advised-for-another-label.md)
- [A worker behind a relay stayed unresponsive for 25 s after it resumed](relayed-worker-stays-unresponsive.md)
- [The advised command dropped a sampling rate](resubmission-command-drops-sampling-rate.md)
- [The advised command waited for another marker](resubmission-command-ignores-schedule-marker.md)
- [The list of retrains omitted recent ones](retrain-list-omits-recent-finished-retrains.md)
- [The list of retrains omitted one that was changing its id](retrain-list-omits-retrain-that-changes-its-id.md)
- [The list of retrains omitted an unfinished one](retrain-list-omits-unfinished-retrain.md)
- [Each retrain reset `DetnewtonWeightCollapse`](retrain-resets-weight-collapse-alert.md)
- [A revert cleared the stale-model alert](revert-clears-stale-alert.md)
- [A revert to a promoted candidate was labelled a promotion](revert-is-labelled-promotion.md)
- [After a short retrain, `status` listed no failed worker](short-retrain-hides-failed-worker.md)
- ["Show the model" changed nothing visible](show-the-model-changes-nothing-visible.md)
- [The advice for a stale model ignored its pause](stale-advice-ignores-pause.md)
- [A stale named model showed under "No problems"](stale-named-model-is-no-problem.md)
- [`status` had no problem while the published id model could not be served](status-omits-lost-coefficient-file.md)
- [`status` and the delay gauge omitted a stuck retrain that was not first in the queue](status-omits-second-delayed-retrain.md)
- [Ordinary tempering of a large group raised `DetnewtonWeightCollapse`](tempering-of-large-group-raises-weight-collapse.md)
- [An unready replica exported stale gauges](unconfirmed-gauges-are-exported.md)
- [A worker's state lagged by 25 s in both directions](worker-state-ignores-heartbeats.md)
- [The Workers panel showed another model's retrain, and a second yielded retrain was no problem](workers-panel-shows-another-models-retrain.md)
