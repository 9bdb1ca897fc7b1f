# Ads that were shuffled within their advertiser passed

A model that wrote none of the code found it, testing an unreleased change to the gate. With `ids = ad, advertiser`, each row had the ad of another row of its advertiser.
The hour was published, and its model's log-loss on the next healthy hour was 0.4144, against 0.3991. Release 0.5.0 rejects that hour.

**Cause.** [The attempt to accept renumbered ids](renumbered-ids-count-as-shuffled.md) removed every id term from the residuals.
The rows of one ad then shared their advertiser's effect, which the check counted as the ad's own.

**Fix.** The attempt was reverted.

**Test.** `test_ads_that_are_shuffled_within_their_advertiser_are_unfit` in `tests/validation/test_id_information.py`.

**Cost.** In a window of three or more, an hour of renumbered ids can need an override.
