# Prometheus alert rules for an hourly schedule. Each deployment needs its own `job` label.
# docs/operations.md has a section for each alert. Test: promtool test rules deploy/alerts.test.yml
groups:
  - name: detnewton-models
    rules:
      - alert: DetnewtonModelStale
        # One interval of 60 minutes plus the deadline of 10 minutes.
        expr: time() - max by (job) (detnewton_published_timestamp_seconds) > 70 * 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The published model is more than 70 minutes old.
      - alert: DetnewtonNoModel
        # A replica that is not ready exports no version, whatever its disk holds.
        expr: count by (job) (detnewton_ready == 1) unless count by (job) (detnewton_published_version)
        for: 70m
        labels: {severity: page}
        annotations:
          summary: Model default has no published version.
      - alert: DetnewtonCoverageLow
        expr: min by (job) (detnewton_published_coverage_ratio and detnewton_ready == 1) < 0.97
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The published model covers {{ $value | humanizePercentage }} of its snapshot.

  - name: detnewton-named-models
    rules:
      - alert: DetnewtonModelStale
        expr: >-
          time() - max by (job, model) (detnewton_model_published_timestamp_seconds{model!="default"})
          > max by (job, model) (detnewton_model_max_age_seconds)
        for: 1m
        labels: {severity: page, model: "{{ $labels.model }}"}
        annotations:
          summary: Model {{ $labels.model }} is older than its schedule's interval plus the deadline.
      - alert: DetnewtonCoverageLow
        expr: min by (job, model) (detnewton_model_published_coverage_ratio{model!="default"}) < 0.97
        for: 2m
        labels: {severity: warning, model: "{{ $labels.model }}"}
        annotations:
          summary: Model {{ $labels.model }} covers {{ $value | humanizePercentage }} of its snapshot.
      - alert: DetnewtonRetrainRejected
        expr: max by (job, model) (detnewton_model_last_retrain_state{model!="default", state="rejected"}) == 1
        labels: {severity: page, model: "{{ $labels.model }}"}
        annotations:
          summary: The release gate rejected the last retrain of model {{ $labels.model }}.
      - alert: DetnewtonRetrainFailed
        expr: max by (job, model) (detnewton_model_last_retrain_state{model!="default", state="failed"}) == 1
        labels: {severity: page, model: "{{ $labels.model }}"}
        annotations:
          summary: The last retrain of model {{ $labels.model }} failed.

  - name: detnewton-retrains
    rules:
      - alert: DetnewtonRetrainDelayed
        expr: max by (job) (detnewton_retrain_delayed) == 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: A retrain has been unable to advance for 3 minutes.
      - alert: DetnewtonRetrainLate
        expr: max by (job) (detnewton_retrain_age_seconds - detnewton_retrain_deadline_seconds) > 0
        labels: {severity: page}
        annotations:
          summary: An unfinished retrain has passed its deadline.
      - alert: DetnewtonRetrainRejected
        expr: max by (job) (detnewton_last_retrain_state{state="rejected"}) == 1
        labels: {severity: page}
        annotations:
          summary: The release gate rejected the last retrain.
      - alert: DetnewtonRetrainFailed
        expr: max by (job) (detnewton_last_retrain_state{state="failed"}) == 1
        labels: {severity: page}
        annotations:
          summary: The last retrain failed.
      - alert: DetnewtonWeightCollapse
        # Tempering keeps the effective share up by lowering the exponent, so a collapse shows in either.
        # Its lowest floor of the share is 0.125. The range spans a retrain's first rounds, which have no weights.
        expr: >-
          min by (job) (last_over_time(detnewton_weight_exponent[10m])) < 0.05
          or min by (job) (last_over_time(detnewton_weight_effective_share_ratio[10m])) < 0.1
        for: 130m
        labels: {severity: warning}
        annotations:
          summary: Determinant weights have collapsed in three successive retrains.
      - alert: DetnewtonInvalidSubmissions
        # Late and duplicate submissions are ordinary, and are not counted here.
        expr: >-
          sum by (job, reason)
          (increase(detnewton_rejections_total{reason=~"malformed|non_finite|unauthorized|oversized"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Submissions were rejected as {{ $labels.reason }}.

  - name: detnewton-cluster
    rules:
      - alert: DetnewtonNoLeader
        expr: max by (job) (detnewton_leader) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No replica leads.
      - alert: DetnewtonReplicaDown
        expr: >-
          max by (job, instance) (up{job=~"detnewton.*"})
          unless max by (job, instance) (detnewton_ready) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} is unreachable or not ready.
      - alert: DetnewtonQuorumAtRisk
        # Fewer than 3 of 3, 4 of 5 or 5 of 7. The `or` counts 0 ready replicas when none answers the scrape.
        expr: >-
          (sum by (job) (detnewton_ready) or 0 * count by (job) (up{job=~"detnewton.*"}))
          < ceil(0.7 * count by (job) (up{job=~"detnewton.*"}))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} replicas are ready, so the cluster can lose no other.
      - alert: DetnewtonLeaderFlapping
        expr: sum by (job) (increase(detnewton_elections_won_total[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The leader changed more than 3 times in 30 minutes.
      - alert: DetnewtonWorkersLost
        expr: max by (job, site) (detnewton_connected_workers) < 0.95 * max by (job, site) (detnewton_expected_workers)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.site }} has lost more than 5% of its workers.
      - alert: DetnewtonWorkersFailed
        expr: max by (job, site) (detnewton_failed_workers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Connected workers of site {{ $labels.site }} failed in the latest retrain.
      - alert: DetnewtonDiskLow
        expr: detnewton_disk_free_bytes / detnewton_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} has less than 15% of its disk free.
      - alert: DetnewtonCertificateExpiring
        expr: detnewton_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 60 * 60
        labels: {severity: warning}
        annotations:
          summary: The certificate of replica {{ $labels.instance }}, or the CA's, expires within 30 days.
