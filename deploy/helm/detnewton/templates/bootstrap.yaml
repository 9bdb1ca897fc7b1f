{{- /* Not a post-install hook: `helm install --wait` would run that only once the replicas are ready. */}}
{{- if and .Release.IsInstall .Values.bootstrap }}
{{- $scope := dict "root" . "component" "bootstrap" }}
{{- $urls := list }}
{{- range (fromToml .Values.config).coordinators }}
{{- $urls = append $urls .url }}
{{- end }}
{{- $timeoutSeconds := 3600 }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-bootstrap
  labels: {{- include "detnewton.labels" $scope | nindent 4 }}
spec:
  activeDeadlineSeconds: {{ $timeoutSeconds }}
  template:
    metadata:
      labels: {{- include "detnewton.labels" $scope | nindent 8 }}
    spec:
      restartPolicy: OnFailure
      {{- include "detnewton.podSpec" (dict "root" . "placement" .Values.replicas "secrets" (dict "operator" (list "operator.token"))) | nindent 6 }}
      containers:
        - name: bootstrap
          # A rollback to the first revision creates this Job again, with the same EXPIRY_TIME.
          command:
            - sh
            - -c
            - |
              if [ "`date +%s`" -gt "$EXPIRY_TIME" ]; then echo "the installation is over an hour old, so nothing was changed"; exit 0; fi
              exec detnewton bootstrap --allow-existing --timeout {{ $timeoutSeconds }} --token-file /etc/detnewton/credentials/operator.token
          env:
            - {name: EXPIRY_TIME, value: {{ add (now | unixEpoch) $timeoutSeconds | quote }}}
            - {name: DETNEWTON_URLS, value: {{ join "," $urls | quote }}}
            - {name: DETNEWTON_CA_FILE, value: /etc/detnewton/credentials/ca.crt}
          {{- include "detnewton.container" (dict "root" . "resources" (dict "requests" (dict "cpu" "100m" "memory" "256Mi"))) | nindent 10 }}
{{- end }}
