# A faulty hour under `gate = false` let the same fault pass the enabled gate

A model that wrote none of the code found it, testing the latest changes to the release gate. After one ungated hour with shuffled labels,
the enabled gate published another, 9% worse. After two ungated first hours with a shifted offset, it rejected healthy ones.

**Cause.** An [earlier fix](gate-rejects-offset-change-after-ungated-retrain.md) scores an ungated retrain's rows to value its offset.
The hour's information and offset level then joined the accepted ranges, although no check and no override had confirmed them.

**Fix.** An ungated retrain stores neither. Its scores serve only to describe the model in service.

**Test.** `tests/validation/test_ungated_hours.py`.

**Cost.** The offset's range starts only with the first gated hours.
