# `predict --keep` wrote a table's struct under its stored field names

Found by a model that wrote none of the code, testing clients and connectors.

**Symptom.** Two fields that had exchanged their names were exchanged in the output, and a dropped field was present.

**Cause.** Only the flattened fields were mapped. The whole struct was read as stored.

**Fix.** The struct is built from its mapped fields. Structs inside lists needed [another fix](kept-list-has-stored-field-names.md).

**Test.** `test_kept_struct_has_the_current_fields`.

**Cost.** Not measured.
