# A `[[relays]]` table could not be added to the file that `init` writes

**Found by** a model that wrote none of the code, following the guide to add a site. Loading failed with "Cannot mutate immutable namespace".

**Cause.** The TOML writer stores a short or empty array inline, and TOML allows no table to be appended to that.

**Fix.** Relays and moves are always written as tables. The guide now adds the site to the configuration before it issues the credentials, and names
the commands for a relay's credential and for a new credential directory.

**Test.** `test_relay_table_can_be_appended_to_a_written_file` in `tests/config/test_deployment.py`.

**Cost.** None. In a file of an earlier release, add the relay to the inline array.
