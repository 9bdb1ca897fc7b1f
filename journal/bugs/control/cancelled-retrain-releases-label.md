# Cancelling a model's first retrain makes its label a feature of another model

Found by a model that wrote none of the code, testing clients' requests.

**Symptom.** The first retrain of a conversion model was cancelled. The click model's next hour was published with `converted` as
a feature, at a coefficient of +10.86, and the gate passed it because its loss was lower.

**Cause.** The reserved labels were derived from the models, and from the retrains that had neither failed nor expired.

**Fix.** Each accepted request adds its label to `ClusterState.reserved_labels`, which only grows and applies to every model.
It is stored in the field that 0.5.0 uses for deleted models' labels, under keys that are no model's name, so a leader of 0.5.0
keeps and applies it during a rolling upgrade. Each term first adds the labels that the state still shows: those of models,
retrains, attempts and snapshots' sampling rates. A label that 0.5.0 had already dropped from all of these is not recovered.

A mistyped label now stays reserved. The first retrain that omits a feature of its model in service for that reason names the
column and the remedy in its `reason`, `retrain --wait` prints that, and `status` warns.

**Tests.** `tests/control/test_reserved_labels.py`, `tests/nodes/coordinator/test_reserved_features.py` and
`tests/upgrade/test_labels_0_5.py`.

**Cost.** A mistyped label needs `features` to name that column from then on. A retrain that has reserved columns decodes its
model in service once more, at its last round; not measured.
