# Keeping release 0.1.0's records auditable

## Problem

A version 1 record holds a round's contributions, but not the optimizer's decisions. Its replay repeats every decision,
so any changed threshold fails the audit of stored rounds, and a new field of the settings changes the recomputed
retrain id. The optimizer was about to be replaced.

## Options

| Option | Outcome |
|---|---|
| Check only the checksums of old records | Not built: an altered step with consistent checksums would pass |
| Convert old records to the new format | Not built: the chain's digests cover them, and conversion needs the old optimizer too |
| Replay the step only, and trust the recorded plan | Not built: it saves the three planning modules (about 220 lines), but the next round's candidates would go unchecked |
| A frozen copy of the leader's side | **Chosen:** `formats/v1`, about 2,000 lines. An import contract keeps it apart from the live code |

The copy leaves out the workers, the initialization, the collector, the gate's report and the failure texts. The
optimizer's modules are unchanged apart from their imports. The admission checks and the gate's decision were rewritten
shorter, so I ran the protocol tests once with every simulated record sent to the frozen code: all records passed.

The audit used to decode the served model into today's `Model` and compare structs. A new field with a default would
have made the two differ, and an unknown key was ignored. It now compares the entry's JSON with the record's own keys.
The retrain id is likewise hashed from the stored keys, and not from a struct.

## Fixtures

`tests/upgrade/release_0_1` takes 780 kB. Three things would have made its tests expire or collide:

- Certificates last 10 years. The script changes that constant, and nothing else, in the release.
- Records expire after 7 days, and a retrain's deadline is 10 minutes. The tests raise both.
- etcd stores its peer ports. They lie outside the range that other tests draw from, and one test uses them.

## The estimator as a baseline

`testing/estimator_0_1` adds NumPy workers to the frozen code. On 5 layouts, 5 settings and 3 hours (20 shards of
2,000 rows, 20 features), it ran the same kinds of rounds as the release's simulation in all 75 retrains, and the largest
gap of a converged model was 8.5e-9. My first comparison agreed in only 33 of 60: it passed `curvature` to the
simulation as a string, which the release compares with the enum by identity.
