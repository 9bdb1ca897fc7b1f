# After a site was resumed, hours without its rows were published as complete (partly open)

**Found by** a model that wrote none of the code, testing the operator's tools. Release 0.5.0 has the bug too.

**Symptom.** A site with 25% of the rows was suspended for one published hour, and resumed. The next hour had none of its files. It was published with
`coverage` 1.0 and no `suspended_sites`, and so was every later one.

**Cause.** `start_review` deleted a suspended site's shares from the baseline, as for a site that has left the configuration. The publication stored that baseline.

**Fix.** The shares move to `Baseline.site_suspensions`, where they do not expire during the suspension. After it, they count as recent shares for the next
24 accepted snapshots. An override or the removal from the configuration deletes them. They apply only to a window's newest snapshot, because an older one
may date from the suspension.

**Still open.** A snapshot of one site stores no share, so a suspension of 25 hours retires the only other site. An attempt kept that site's shares too, and fixed the case. But it rejected healthy hours
of a site whose share varies, required a site that had been renamed, and waived a resumed site while the other was suspended. It was undone, and an expected failure shows the bug.

**Rejected on paper.** Leaving the shares in the traffic and only waiving the check. They would expire in a suspension of over 24 snapshots, windows would skip
the suspension's hours after it, and a leader of release 0.5.0 that continues the retrain would reject it.

**Cost.** The baseline has a further optional field, with at most 24 numbers for each such site. Release 0.5.0 ignores it, and omits it from its publications.
A site that is resumed before it writes again gets its hours rejected until it is suspended again. So is a repeated hour of the suspension for which it wrote nothing, and later windows then skip that hour.

**Limits.** Shares that release 0.5.0 has deleted are not recovered, so such a site is required only after one published hour with its rows. An hour after the
resumption that lacks the site, and whose own retrain recorded no verdict, can enter a window as an older snapshot. A promotion or an override of an hour of the suspension retires the site.
Each limit has an expected failure, and no fix was tried.

**Tests.** `tests/validation/test_suspended_sites.py`, with suspensions of 1 and 30 hours.
