{{- $relays := (fromToml .Values.config).relays }}
{{- range $relays }}
{{- $scope := dict "root" $ "component" "relay" "member" .name }}
{{- $host := printf "%s.%s-relay.%s.svc.%s" .name $.Release.Name $.Release.Namespace $.Values.clusterDomain }}
{{- include "detnewton.requireSetting" (list "host" .host $host) }}
{{- $secrets := dict .name (include "detnewton.nodePaths" (printf "relays/%s" .name) | fromJsonArray) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ .name }}
  labels: {{- include "detnewton.labels" $scope | nindent 4 }}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "detnewton.labels" $scope | nindent 6 }}
  template:
    metadata: {{- include "detnewton.podMetadata" $scope | nindent 6 }}
    spec:
      hostname: {{ .name }}
      subdomain: {{ $.Release.Name }}-relay
      {{- include "detnewton.podSpec" (dict "root" $ "placement" (get $.Values.sites .site | default dict) "secrets" $secrets) | nindent 6 }}
      containers:
        - name: relay
          args: [relay, --config, /etc/detnewton/deployment.toml, --name, {{ .name }}]
          ports:
            - {name: https, containerPort: {{ .port }}}
          {{- include "detnewton.probes" $ | nindent 10 }}
          {{- include "detnewton.container" (dict "root" $ "resources" $.Values.relays.resources) | nindent 10 }}
{{- end }}
{{- if $relays }}
---
{{ include "detnewton.service" (dict "root" . "component" "relay") }}
{{- end }}
