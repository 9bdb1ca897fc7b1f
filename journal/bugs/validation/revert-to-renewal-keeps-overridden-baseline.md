# A revert to a renewal kept the baseline of the withdrawn model

A model that wrote none of the code found it, testing sites, overrides and the release gate. An hour that had lost 90%
of its clicks was overridden by mistake. After a revert to the renewal of the hour before, the next such hour was
published.

**Cause.** A renewal has no outcome, so its checkpoint did not count as converged, and the revert kept the current one.

**Fix.** A renewal's version stands for the publication that it renews, which has the same model. An earlier change had
made such a revert fail as "not a retrain's last version", which was safe, but refused a request that release 0.3.0
accepted.

**Test.** `test_a_revert_to_a_renewal_withdraws_the_baseline_of_an_override` in `tests/validation/test_windows.py`.

**Cost.** The new version's `source_version` names the publication, not the renewal.
