apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "detnewton.labels" (dict "root" . "component" "config") | nindent 4 }}
data:
  deployment.toml: {{ .Values.config | quote }}
  ca.crt: {{ required "pass --set-file caCertificate=ca.crt" .Values.caCertificate | quote }}
