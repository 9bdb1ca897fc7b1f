{{- $config := required "pass --set-file config=deployment.toml" .Values.config | fromToml }}
{{- with $config.Error }}{{ fail (printf "config is not valid TOML: %s" .) }}{{ end }}
{{- $name := printf "%s-replica" .Release.Name }}
{{- $scope := dict "root" . "component" "replica" }}
{{- $secrets := dict }}
{{- include "detnewton.requireSetting" (list "security.directory" $config.security.directory "credentials") }}
{{- range $index, $replica := $config.coordinators }}
{{- $host := printf "%s-%d.%s.%s.svc.%s" $name $index $name $.Release.Namespace $.Values.clusterDomain }}
{{- include "detnewton.requireSetting" (list "name" .name (printf "replica-%d" $index)) }}
{{- include "detnewton.requireSetting" (list "url" .url (printf "https://%s:7400" $host)) }}
{{- include "detnewton.requireSetting" (list "data_directory" .data_directory (printf "/var/lib/detnewton/%s" .name)) }}
{{- $_ := set $secrets .name (include "detnewton.nodePaths" (printf "replicas/%s" .name) | fromJsonArray) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "detnewton.labels" $scope | nindent 4 }}
spec:
  replicas: {{ len $config.coordinators }}
  serviceName: {{ $name }}
  # A new or stopped cluster is ready only once every replica has started. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "detnewton.labels" $scope | nindent 6 }}
  template:
    metadata: {{- include "detnewton.podMetadata" $scope | nindent 6 }}
    spec:
      {{- include "detnewton.podSpec" (dict "root" . "placement" .Values.replicas "readsData" true "secrets" $secrets) | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "detnewton.labels" $scope | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "detnewton.labels" $scope | nindent 14 }}
      containers:
        - name: replica
          args: [coordinator, --config, /etc/detnewton/deployment.toml, --name, replica-$(POD_INDEX)]
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: https, containerPort: 7400}
            - {name: etcd, containerPort: 7401}
          {{- include "detnewton.probes" . | nindent 10 }}
          {{- include "detnewton.container" (dict "root" . "resources" .Values.replicas.resources "readsData" true) | nindent 10 }}
            - {name: state, mountPath: /var/lib/detnewton}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.replicas.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.replicas.storage }}}
---
{{ include "detnewton.service" $scope }}
---
{{ include "detnewton.disruptionBudget" (dict "root" . "component" "replica" "name" "replica" "maxUnavailable" 1) }}
