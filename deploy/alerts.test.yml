# Run: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster with one failover and late submissions raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="detnewton", instance="a"}', values: 1x180}
      - {series: 'up{job="detnewton", instance="b"}', values: 1x180}
      - {series: 'up{job="detnewton", instance="c"}', values: 1x60 0 1x118}
      - {series: 'detnewton_ready{job="detnewton", instance="a"}', values: 1x180}
      - {series: 'detnewton_ready{job="detnewton", instance="b"}', values: 1x180}
      - {series: 'detnewton_ready{job="detnewton", instance="c"}', values: 1x60 stale 1x118}
      - {series: 'detnewton_leader{job="detnewton", instance="a"}', values: 0x60 1x119}
      - {series: 'detnewton_leader{job="detnewton", instance="c"}', values: 1x60 stale 0x118}
      - {series: 'detnewton_elections_won_total{job="detnewton", instance="a"}', values: 0x60 1x119}
      - {series: 'detnewton_published_version{job="detnewton", instance="a"}', values: 4x68 8x51 12x59}
      - {series: 'detnewton_published_timestamp_seconds{job="detnewton", instance="a"}', values: 0x68 4140x51 7260x59}
      - {series: 'detnewton_published_coverage_ratio{job="detnewton", instance="a"}', values: 0.99x180}
      - {series: 'detnewton_retrain_delayed{job="detnewton", instance="a"}', values: _x61 1 1 0x5 stale}
      - {series: 'detnewton_last_retrain_state{job="detnewton", instance="a", state="published"}', values: 1x180}
      - {series: 'detnewton_last_retrain_state{job="detnewton", instance="a", state="failed"}', values: 0x180}
      - {series: 'detnewton_weight_exponent{job="detnewton", instance="a"}', values: 0x68 1x111}
      - {series: 'detnewton_rejections_total{job="detnewton", instance="a", reason="wrong_round"}', values: 0+5x180}
      - {series: 'detnewton_connected_workers{job="detnewton", instance="a", site="east"}', values: 200x60 198x119}
      - {series: 'detnewton_expected_workers{job="detnewton", instance="a", site="east"}', values: 200x180}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: []}

  - name: the model ages and has low coverage
    interval: 1m
    input_series:
      - {series: 'detnewton_ready{job="detnewton", instance="a"}', values: 1x80}
      - {series: 'detnewton_published_timestamp_seconds{job="detnewton", instance="a"}', values: 0x80}
      - {series: 'detnewton_published_coverage_ratio{job="detnewton", instance="a"}', values: 0.92x80}
    alert_rule_test:
      - {alertname: DetnewtonModelStale, eval_time: 70m, exp_alerts: []}
      - alertname: DetnewtonModelStale
        eval_time: 72m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: The published model is more than 70 minutes old.}
      - alertname: DetnewtonCoverageLow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: warning}
            exp_annotations: {summary: The published model covers 92% of its snapshot.}

  - name: named models have their own alerts and intervals, and the default model has no second alert
    interval: 1m
    input_series:
      - {series: 'detnewton_model_published_timestamp_seconds{job="detnewton", model="hourly"}', values: 0x80}
      - {series: 'detnewton_model_published_timestamp_seconds{job="detnewton", model="daily"}', values: 0x80}
      - {series: 'detnewton_model_published_timestamp_seconds{job="detnewton", model="unscheduled"}', values: 0x80}
      - {series: 'detnewton_model_max_age_seconds{job="detnewton", model="hourly"}', values: 4200x80}
      - {series: 'detnewton_model_max_age_seconds{job="detnewton", model="daily"}', values: 87000x80}
      - {series: 'detnewton_model_published_coverage_ratio{job="detnewton", model="daily"}', values: 0.92x80}
      - {series: 'detnewton_model_last_retrain_state{job="detnewton", model="hourly", state="rejected"}', values: 1x80}
      - {series: 'detnewton_model_last_retrain_state{job="detnewton", model="daily", state="failed"}', values: 1x80}
      - {series: 'detnewton_model_last_retrain_state{job="detnewton", model="default", state="failed"}', values: 1x80}
    alert_rule_test:
      - alertname: DetnewtonModelStale
        eval_time: 72m
        exp_alerts:
          - exp_labels: {job: detnewton, model: hourly, severity: page}
            exp_annotations: {summary: Model hourly is older than its schedule's interval plus the deadline.}
      - alertname: DetnewtonCoverageLow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: detnewton, model: daily, severity: warning}
            exp_annotations: {summary: Model daily covers 92% of its snapshot.}
      - alertname: DetnewtonRetrainRejected
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: detnewton, model: hourly, severity: page}
            exp_annotations: {summary: The release gate rejected the last retrain of model hourly.}
      - alertname: DetnewtonRetrainFailed
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: detnewton, model: daily, severity: page}
            exp_annotations: {summary: The last retrain of model daily failed.}

  - name: the first retrain is delayed past its deadline
    interval: 1m
    input_series:
      - {series: 'detnewton_ready{job="detnewton", instance="a"}', values: 1x80}
      - {series: 'detnewton_retrain_delayed{job="detnewton", instance="a"}', values: 1x80}
      - {series: 'detnewton_retrain_age_seconds{job="detnewton", instance="a"}', values: 0+60x80}
      - {series: 'detnewton_retrain_deadline_seconds{job="detnewton", instance="a"}', values: 600x80}
    alert_rule_test:
      - alertname: DetnewtonRetrainDelayed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: A retrain has been unable to advance for 3 minutes.}
      - {alertname: DetnewtonRetrainLate, eval_time: 10m, exp_alerts: []}
      - alertname: DetnewtonRetrainLate
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: An unfinished retrain has passed its deadline.}
      - alertname: DetnewtonNoModel
        eval_time: 71m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: Model default has no published version.}

  - name: the quorum is lost for more than 70 minutes
    interval: 1m
    input_series:
      - {series: 'detnewton_ready{job="detnewton", instance="a"}', values: 1x4 0x90}
      - {series: 'detnewton_published_version{job="detnewton", instance="a"}', values: 7x4 stale}
    alert_rule_test:
      - {alertname: DetnewtonNoModel, eval_time: 90m, exp_alerts: []}

  - name: a retrain is rejected, and the next one fails on non-finite contributions
    interval: 1m
    input_series:
      - {series: 'detnewton_last_retrain_state{job="detnewton", state="rejected"}', values: 1x9 0x10}
      - {series: 'detnewton_last_retrain_state{job="detnewton", state="failed"}', values: 0x9 1x10}
      - {series: 'detnewton_rejections_total{job="detnewton", reason="non_finite"}', values: 0x9 3x10}
    alert_rule_test:
      - alertname: DetnewtonRetrainRejected
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: The release gate rejected the last retrain.}
      - {alertname: DetnewtonRetrainRejected, eval_time: 12m, exp_alerts: []}
      - alertname: DetnewtonRetrainFailed
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: The last retrain failed.}
      - alertname: DetnewtonInvalidSubmissions
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: detnewton, reason: non_finite, severity: warning}
            exp_annotations: {summary: Submissions were rejected as non_finite.}

  - name: weights collapse through the exponent in one deployment and through the share in another
    interval: 1m
    input_series:
      - {series: 'detnewton_weight_exponent{job="detnewton-a"}', values: 0.01x140}
      - {series: 'detnewton_weight_effective_share_ratio{job="detnewton-a"}', values: 0.25x140}
      - {series: 'detnewton_weight_exponent{job="detnewton-b"}', values: 1x140}
      - {series: 'detnewton_weight_effective_share_ratio{job="detnewton-b"}', values: 0.002x140}
    alert_rule_test:
      - alertname: DetnewtonWeightCollapse
        eval_time: 131m
        exp_alerts:
          - exp_labels: {job: detnewton-a, severity: warning}
            exp_annotations: {summary: Determinant weights have collapsed in three successive retrains.}
          - exp_labels: {job: detnewton-b, severity: warning}
            exp_annotations: {summary: Determinant weights have collapsed in three successive retrains.}

  - name: collapsed weights are counted across the first rounds of each retrain, which have none
    interval: 1m
    input_series:
      - {series: 'detnewton_weight_exponent{job="detnewton-a"}', values: _x2 0x57 stale _x1 0x57 stale _x1 0x20}
      - series: 'detnewton_weight_effective_share_ratio{job="detnewton-b"}'
        values: _x2 0.002x57 stale _x1 0.002x57 stale _x1 0.002x20
    alert_rule_test:
      - alertname: DetnewtonWeightCollapse
        eval_time: 133m
        exp_alerts:
          - exp_labels: {job: detnewton-a, severity: warning}
            exp_annotations: {summary: Determinant weights have collapsed in three successive retrains.}
          - exp_labels: {job: detnewton-b, severity: warning}
            exp_annotations: {summary: Determinant weights have collapsed in three successive retrains.}

  - name: two collapses before a healthy retrain or one without weights raise no alert
    interval: 1m
    input_series:
      - {series: 'detnewton_weight_exponent{job="detnewton-a"}', values: _x2 0x57 stale _x1 0x57 stale _x1 1x58}
      - {series: 'detnewton_weight_exponent{job="detnewton-b"}', values: _x2 0x57 stale _x1 0x57 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: []}

  - name: the tempered shares of 800 and of 1000 workers raise no alert
    interval: 1m
    input_series:
      - {series: 'detnewton_weight_effective_share_ratio{job="detnewton-a"}', values: 0.15625x180}
      - {series: 'detnewton_weight_effective_share_ratio{job="detnewton-b"}', values: 0.125x180}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: []}

  - name: five replicas fail one after another
    interval: 1m
    input_series:
      - {series: 'up{job="detnewton", instance="a"}', values: 0x40}
      - {series: 'up{job="detnewton", instance="b"}', values: 1x29 0x10}
      - {series: 'up{job="detnewton", instance="c"}', values: 1x29 0x10}
      - {series: 'up{job="detnewton", instance="d"}', values: 1x29 0x10}
      - {series: 'up{job="detnewton", instance="e"}', values: 1x29 0x10}
      - {series: 'detnewton_ready{job="detnewton", instance="b"}', values: 1x9 0x19 stale}
      - {series: 'detnewton_ready{job="detnewton", instance="c"}', values: 1x19 0x9 stale}
      - {series: 'detnewton_ready{job="detnewton", instance="d"}', values: 1x19 0x9 stale}
      - {series: 'detnewton_ready{job="detnewton", instance="e"}', values: 1x19 0x9 stale}
      - {series: 'detnewton_leader{job="detnewton", instance="e"}', values: 1x19 0x9 stale}
    alert_rule_test:
      - alertname: DetnewtonReplicaDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: detnewton, instance: a, severity: warning}
            exp_annotations: {summary: Replica a is unreachable or not ready.}
      - {alertname: DetnewtonQuorumAtRisk, eval_time: 9m, exp_alerts: []}
      - alertname: DetnewtonQuorumAtRisk
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: "Only 3 replicas are ready, so the cluster can lose no other."}
      - alertname: DetnewtonNoLeader
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: No replica leads.}
      - alertname: DetnewtonQuorumAtRisk
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: page}
            exp_annotations: {summary: "Only 0 replicas are ready, so the cluster can lose no other."}

  - name: a site disappears, the leader flaps and a disk fills
    interval: 1m
    input_series:
      - {series: 'detnewton_connected_workers{job="detnewton", instance="a", site="east"}', values: 200x9 0x10}
      - {series: 'detnewton_expected_workers{job="detnewton", instance="a", site="east"}', values: 200x20}
      - {series: 'detnewton_expected_workers{job="detnewton", instance="a", site="west"}', values: 200x20}
      - {series: 'detnewton_connected_workers{job="detnewton", instance="a", site="west"}', values: 200x20}
      - {series: 'detnewton_failed_workers{job="detnewton", instance="a", site="east"}', values: 0x20}
      - {series: 'detnewton_failed_workers{job="detnewton", instance="a", site="west"}', values: 0x9 1x10}
      - {series: 'detnewton_elections_won_total{job="detnewton", instance="a"}', values: 0+1x20}
      - {series: 'detnewton_disk_free_bytes{job="detnewton", instance="a"}', values: 10x20}
      - {series: 'detnewton_disk_size_bytes{job="detnewton", instance="a"}', values: 100x20}
    alert_rule_test:
      - alertname: DetnewtonWorkersLost
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: detnewton, site: east, severity: warning}
            exp_annotations: {summary: Site east has lost more than 5% of its workers.}
      - alertname: DetnewtonWorkersFailed
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: detnewton, site: west, severity: warning}
            exp_annotations: {summary: Connected workers of site west failed in the latest retrain.}
      - alertname: DetnewtonLeaderFlapping
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: detnewton, severity: warning}
            exp_annotations: {summary: The leader changed more than 3 times in 30 minutes.}
      - alertname: DetnewtonDiskLow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: detnewton, instance: a, severity: warning}
            exp_annotations: {summary: Replica a has less than 15% of its disk free.}

  - name: a certificate expires 30 days and 10 minutes after the start
    interval: 1m
    input_series:
      - {series: 'detnewton_certificate_expiry_timestamp_seconds{job="detnewton", instance="a"}', values: 2592600x20}
    alert_rule_test:
      - {alertname: DetnewtonCertificateExpiring, eval_time: 9m, exp_alerts: []}
      - alertname: DetnewtonCertificateExpiring
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: detnewton, instance: a, severity: warning}
            exp_annotations: {summary: "The certificate of replica a, or the CA's, expires within 30 days."}
