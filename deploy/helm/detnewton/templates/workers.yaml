{{- $noticeSeconds := fromToml .Values.config | dig "worker" "notice_seconds" 10 | ceil }}
{{- range $site, $settings := .Values.sites }}
{{- $pool := printf "pool-%s" $site }}
{{- $scope := dict "root" $ "component" "worker" "member" $site "name" $pool "maxUnavailable" $.Values.workers.maxUnavailable }}
{{- $secrets := dict $pool (list (printf "workers/%s.json" $pool)) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $pool }}
  labels: {{- include "detnewton.labels" $scope | nindent 4 }}
spec:
  replicas: {{ required (printf "set sites.%s.workerCount" $site) $settings.workerCount }}
  strategy:
    rollingUpdate: {maxUnavailable: {{ $.Values.workers.maxUnavailable }}}
  selector:
    matchLabels: {{- include "detnewton.labels" $scope | nindent 6 }}
  template:
    metadata: {{- include "detnewton.podMetadata" $scope | nindent 6 }}
    spec:
      terminationGracePeriodSeconds: {{ add $noticeSeconds 5 }}
      {{- include "detnewton.podSpec" (dict "root" $ "placement" $settings "readsData" true "secrets" $secrets) | nindent 6 }}
      containers:
        - name: worker
          args: [worker, --config, /etc/detnewton/deployment.toml, --name, {{ $pool }}]
          {{- include "detnewton.container" (dict "root" $ "resources" $.Values.workers.resources "readsData" true) | nindent 10 }}
---
{{ include "detnewton.disruptionBudget" $scope }}
{{- end }}
