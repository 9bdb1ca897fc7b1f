# A `where` that release 0.5.0 had stored made the whole control state undecodable

**Found by** a model that wrote none of the code, testing the upgrade.

**Symptom.** Release 0.5.0 had finished a candidate with `ts >= TIMESTAMP '2027-03-01T07-05'`. The upgraded replica answered 500 to `/readyz` indefinitely,
and `audit` called that retrain's intact records malformed.

**Cause.** `DataSettings.__post_init__` parsed `where`, and it runs at every decode. This release refuses times that 0.5.0 read as something else: here, the minutes as a UTC offset.

**Fix.** A decode no longer parses `where`. A request, a command's options and a configuration call `validate_condition`. A term begins by failing each unfinished retrain
whose condition is invalid, with the cause. `row_filter` raises `InputError`, which a worker reports if a leader of 0.5.0 sends it such a condition.

Reading the literal as 0.5.0 did was rejected: `T07-15` means 07:15, so `T07-05` would silently be another kind of time.

The fields, constraints, enum values and `__post_init__` methods of all structs were listed for both releases and compared. No other check of a stored struct has become stricter.

**Test.** `tests/upgrade/test_stored_requests.py`, on a backup that 3fc2f09b wrote.

**Cost.** Not measured. A decode does less work.
