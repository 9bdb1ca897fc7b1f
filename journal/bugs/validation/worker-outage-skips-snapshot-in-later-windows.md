# One outage removed a snapshot from all later windows

A model that wrote none of the code found it, testing retrains. A snapshot whose only holder was down during one retrain was
still skipped after that worker had returned. A newest hour with another vector length had the same effect on its older
hours.

**Cause.** Every cause of damage was stored as a verdict, whose key covers only the snapshot's files and the settings. These
causes also depend on the workers, on their copies and on the newest snapshot's columns.

**Fix.** Such a verdict holds only for its submission. The gate's verdicts and the conflicts of sampling rates are stored as
before.

**Tests.** `tests/validation/test_snapshot_reevaluation.py`.

**Cost.** While a damaged snapshot is in the window, each retrain finds that again and restarts once, after 5 s if it is on
no worker. Not measured. Verdicts that an earlier release stored remain until their snapshots leave the window.
