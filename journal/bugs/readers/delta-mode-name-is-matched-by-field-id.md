# Delta's column mapping mode `name` was matched by field id

Found by a model that wrote none of the code, testing tables and readers.

**Symptom.** Files with field ids of their own writer exchanged two columns after the mode was enabled, with exit status 0.

**Cause.** Both modes preferred the id. The protocol resolves mode `name` by the physical name alone.

**Fix.** Only mode `id` passes ids to the readers.

**Test.** `test_delta_mode_name_ignores_the_field_ids_of_a_file`.

**Cost.** The mapping is part of a snapshot's identity, so the first repeated request on such a table after the upgrade trains again.
