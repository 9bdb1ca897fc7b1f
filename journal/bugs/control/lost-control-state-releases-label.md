# A lost control state releases a deleted model's label

Found by a model that wrote none of the code, testing backups.

**Symptom.** The control state was damaged, and the cluster was rebuilt with `backup --skip-damaged`. The click model was then published
with a deleted model's label as a feature.

**Cause.** Without a control state, the first leader derived the labels only from the models of the head.

**Fix.** It reserves the label of every readable version that was saved with a control state. A label whose requests never saved a round
is in no version, and is lost with the state.

**Test.** `test_labels_of_deleted_models_and_replaced_versions_stay_reserved` in `tests/upgrade/test_importer.py`.

**Cost.** That one start reads every entry since release 0.5.0; not measured.
