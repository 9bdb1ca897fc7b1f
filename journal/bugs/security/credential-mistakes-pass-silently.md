# Four mistakes with credentials had no clear error

**Found by.** A model that wrote none of the code, which suspected them while testing the clients.

**Symptom.** `revoked_names` ignored the worker names that `status` shows. `credential` issued a revoked name. A worker with
a relay's token never joined and logged nothing. A worker's token that ended in a line feed gave a traceback.

**Cause.** Revocation compares credential names only, and issuing did not consult it. A hub took every holder of a relay's
token for a relay. Tokens were not validated when read.

**Fix.** The configuration refuses a name with `:` or `/` and says which credential to list. Revoking the one worker would
protect nothing, since a pool's token permits any name. `credential` refuses a revoked name. A hub answers 401 to a worker
with a relay's token, which both sides log. Credential files are validated.

**Tests.** The last three tests of `tests/security/test_credentials.py`, and
`test_worker_with_the_token_of_a_relay_is_refused` in `tests/nodes/transport/test_refusals.py`.

**Cost.** A configuration with a worker's name in `revoked_names` must be corrected before its nodes start.
