# A restart permanently reserved a column that only the configuration had reserved

Found by a model that wrote none of the code, testing the operator's tools. It was a regression of the permanent reservation of labels.

**Symptom.** After an offset, or a mistyped label that was never trained, was removed from the configuration, every model lacked that column, and nothing said why.

**Cause.** Every term reserved the `reserved_columns` of all stored attempts, to keep the labels of release 0.5.0. Those include what the configuration implied at the time.

**Fix.** The state records that this was done. A leader of release 0.5.0 drops that field, so the labels of its term are still taken over.

**Limit.** The upgrade itself cannot tell a configured label from a requested one in an attempt of that release, and reserves both.

**Test.** `test_restart_releases_a_column_that_only_the_former_configuration_reserved` in `tests/control/test_reserved_labels.py`.

**Cost.** One field in the control state.
