# A model that lacks a suspended site was shown as complete

**Found by** a model that wrote none of the code, using the dashboard in Chromium on a local cluster. After a site was resumed, the page said "Model coverage 100%, nothing is missing" and "No problems". During the suspension it called the site down.

**Cause.** Coverage is a share of the sites that are not suspended, and only the model's own JSON had `suspended_sites`.

**Fix.** A listed version and a retrain's status have `suspended_sites`. The tiles, the tables, `status`, `model list`, `retrain --wait` and `backtest` name those sites beside the coverage or the snapshot. While such a model is in service, `status` has a warning and `model_published_suspended_sites` counts its sites. The table of sites says suspended.

`sweep` was omitted at first, and advised promoting a candidate without naming the site. A model that wrote none of the code found that, testing the operator's tools. Its progress lines, its report and each candidate's JSON now name the sites.

**Test.** `test_sweep_names_the_suspended_sites_that_its_candidates_lack` in `tests/cli/test_request_options.py`. `test_model_without_a_suspended_site_is_not_shown_as_complete` and `test_retrain_and_backtest_commands_name_a_suspended_site` in `tests/nodes/dashboard/test_statements.py`.

**Cost.** New API fields and one gauge. The time is not measured.
