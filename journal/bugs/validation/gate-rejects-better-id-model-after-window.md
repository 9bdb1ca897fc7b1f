# After a longer window, the gate rejects a better id model whose ids have drifted (open)

**Found by** `long_run --models --ids --replicas 3 --workers pool --only 0 1`, which trains a filtered id model on about 5,000 rows an hour, with ids that shift every hour.

**Symptom.** With a window of three in service, the gate rejected every single hour, each time with an expected increase of 1.7 to 2.8%. 47 distinct pairs of models were scored on fresh samples of
12 times the hour's rows. 34 rejected models were within the limit of 1%, and 13 of those were better, by up to 2.2%. The 8 pairs without drift were worse by 0.7 to 1.9%.

**Cause.** `LossComparison.estimate_change` returns what the two models' volumes predict without drift, unless the measured losses are lower by 3 standard errors. That bound
also uses the whole optimism, which overcounts correlated id fields. The largest gain was 3.3 standard errors.

**Not attempted.** A narrower bound would publish more of the small hours that are worse, so it needs the gate's benchmarks on id models.

**Test.** An expected failure in `tests/faults/test_rejected_id_models.py`. The [fault checker](../tests/checker-scores-rejections-on-other-hours.md) counts these rejections.
