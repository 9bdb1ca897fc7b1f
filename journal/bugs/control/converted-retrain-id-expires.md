# The id that an upgrade gave a published retrain answered 404 after its record had expired

**Found by** a model that wrote none of the code, upgrading from release 0.4.0, and finishing 100 further retrains.

**Cause.** The log has the outcome under the former id, and the lookup followed aliases only from former ids to converted ones.

**Fix.** The lookup also tries the former ids of a converted one. The answer has the former id.

**Test.** `test_expired_imported_retrain_is_found_by_its_converted_id` in `tests/nodes/coordinator/test_log_lookups.py`.

**Cost.** One pass over the aliases for an id that the control state lacks (not measured).
