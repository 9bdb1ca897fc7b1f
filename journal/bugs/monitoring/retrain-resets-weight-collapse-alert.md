# Each retrain reset `DetnewtonWeightCollapse`

**Found by.** A model that wrote none of the code, running the rules in Prometheus.

**Symptom.** The alert's 130 minutes restarted in each retrain, so it could not fire if a scrape and an evaluation fell in round 2.

**Cause.** The gauges describe the newest retrain, and are absent from its round 1 until a round has weights.

**Fix.** The rule takes each gauge's last value of 10 minutes, the default deadline. A longer range would count two collapses
and a retrain without weights as three.

**Test.** Two cases in `deploy/alerts.test.yml`, of which "collapsed weights are counted across the first rounds ..." fails with the former rule.

**Cost.** A gap of more than 10 minutes still resets the alert. It resolves up to 10 minutes later if the gauges disappear.
