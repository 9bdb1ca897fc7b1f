# A fault in a first hour or a new column passes (no fix is possible)

Models that wrote none of the code found it, testing the gate. The fault is then accepted, and passes again later.

**Proof.** A first snapshot whose column has other units, a default value or too few clicks has the files of a healthy snapshot of other traffic, and nothing precedes it.
The same holds for a new column, and for an offset of which no level is stored. Measuring the snapshot of the model in service after an upgrade would give one level,
and [one level decides nothing](gate-skips-offset-check-in-second-hour.md) about a mean. That entry's table also has the two histories of a fault that recurs,
and those of a correct offset that is rejected after two wrong first hours.

**Tests.** The expected failures in `tests/validation/test_first_offset_levels.py` and `test_offsets.py`.
