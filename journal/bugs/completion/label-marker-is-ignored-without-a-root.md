# Without a root, `label_marker` is accepted and ignored

Found by a model that wrote none of the code, combining documented settings.

**Symptom.** With data on the workers' disks, `retrain --label-marker _LABELS_FINAL` published at once, although no disk had that file.

**Cause.** `inspect_snapshot` returns before it looks for a marker if the replicas have no root, and workers look only for their own marker.

**Fix.** `apply_label_marker` refuses the request, and names the remedy. A schedule reports the same cause. A check by the workers
would need a protocol change, and an absent worker's shard would still have no evidence.

**Test.** `test_label_marker_is_refused_without_a_root` in `tests/datasets/test_completion.py`.

**Cost.** Such a deployment must submit each hour itself, once its labels are final; not measured.
