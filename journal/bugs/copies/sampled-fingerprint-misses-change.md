# A change between a fingerprint's samples passed

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: with a manifest, a 21 MB copy with
a negated block in one column was trained on.

**Cause.** Above 4 MiB, a Parquet fingerprint covered only the footer, the label and 16 pages.

**Fix.** A fingerprint covers every byte, and `manifest --write` writes format version 3. A sampled fingerprint of version 2
still rejects a copy, but the root's file or the other copies must verify it.

**Test.** `test_stale_copy_delays_the_retrain_until_it_is_repaired[manifest]` in `tests/nodes/coordinator/test_authority.py`. The
case `sampled_manifest` has version 2.

**Cost.** That of [the verification](../../decisions/copies.md#cost). Release 0.3.0 cannot read the new manifests.
