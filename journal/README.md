# Journal

| Directory | Each entry has |
|---|---|
| [decisions/](decisions/README.md) | One design decision as of its date: the problem, the options with their numbers, and what failed |
| [measurements/](measurements/README.md) | One run at scale, comparison, fault campaign or review |
| `bugs/AREA/` | One bug, with its cause, its fix and its test |

A decision that a later decision has changed says so in its first line, but one that a fix has changed may not. Entries use the
terms of their date: [the source layout](decisions/source-layout.md) lists those that have changed. The
[manual](../README.md#documentation) describes the present product. List a new entry in the `README.md` of its directory.

## Bugs

- [Consensus and recovery](bugs/consensus/README.md)
- [Backups, restores and the audit](bugs/backups/README.md)
- [Copies and manifests](bugs/copies/README.md)
- [Complete snapshots and markers](bugs/completion/README.md)
- [Reading files](bugs/readers/README.md)
- [Scoring and exports](bugs/scoring/README.md)
- [Requests, the queue and the schedule](bugs/control/README.md)
- [The release gate and windows](bugs/validation/README.md)
- [The optimizer](bugs/optimizer/README.md)
- [Waits, listings and workers](bugs/workers/README.md)
- [Security and clients](bugs/security/README.md)
- [Status, metrics and alerts](bugs/monitoring/README.md)
- [Tests](bugs/tests/README.md)
