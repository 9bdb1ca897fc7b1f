# A worker's token survived a complete rotation

**Found by** a model that wrote none of the code, testing a known limit of `credential rotate`. After all three phases, a worker with a copy
of an old token displaced a shard's own worker, and its rows were published with coverage 1.0.

**Cause.** The rotation kept the key that signs the tokens of workers, pools and relays.

**Fix.** The signing key is a target of the rotation, and is included by default. From `prepare` on, replicas and relays verify with both keys.
`activate` signs each credential in `workers` again with the same claims, before it records the phase. `finish` drops the old key.
A file whose token is already invalid is refused rather than signed. Each phase names the targets that the rotation leaves unchanged.

**Test.** `tests/security/test_rotation.py`: every pair of phases over two rotations, on credentials of release 0.5.0, and a retrain through
a relay after each phase's rolling restart.

**Cost.** Workers need their new file between `activate` and `finish`. During a rotation, `authority.json` and the replicas' and relays'
`secrets.json` have format version 2, which release 0.5.0 refuses: it would ignore the new key. A token can take two signature checks (not measured).
