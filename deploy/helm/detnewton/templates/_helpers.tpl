{{/* Each template takes `root`, the chart's context. */}}

{{/* `component`, and optionally `member`: a relay's name or a pool's site. */}}
{{- define "detnewton.labels" -}}
app.kubernetes.io/name: detnewton
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component }}
{{- with .member }}
detnewton/member: {{ . | quote }}
{{- end }}
{{- end }}

{{/* A node reads its files only when it starts. */}}
{{- define "detnewton.podMetadata" -}}
labels: {{- include "detnewton.labels" . | nindent 2 }}
annotations:
  checksum/files: {{ pick .root.Values "config" "caCertificate" "credentialRevision" | toJson | sha256sum | quote }}
{{- end }}

{{/* `placement`, `readsData`, and `secrets`, which maps a credential's name to its paths in the credential directory. */}}
{{- define "detnewton.podSpec" -}}
{{- $values := .root.Values -}}
automountServiceAccountToken: false
enableServiceLinks: false
{{- if .readsData }}
serviceAccountName: {{ $values.data.serviceAccountName }}
{{- end }}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ .placement.nodeSelector | default dict | toJson }}
tolerations: {{ .placement.tolerations | default list | toJson }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: temporary
    emptyDir: {}
  - name: kernels
    {{- $values.kernelCacheVolume | default (dict "emptyDir" dict) | toYaml | nindent 4 }}
  - name: config
    projected:
      defaultMode: 0440
      sources:
        - configMap:
            name: {{ .root.Release.Name }}
            items:
              - {key: deployment.toml, path: deployment.toml}
              - {key: ca.crt, path: credentials/ca.crt}
        {{- range $name, $paths := .secrets }}
        - secret:
            name: {{ $.root.Release.Name }}-{{ $name }}
            items:
              {{- range $paths }}
              - {key: {{ base . }}, path: credentials/{{ . }}}
              {{- end }}
        {{- end }}
  {{- if and .readsData $values.data.volumes }}
  {{- toYaml $values.data.volumes | nindent 2 }}
  {{- end }}
{{- end }}

{{/* The files of the replica or relay whose directory is the argument, as a JSON list. */}}
{{- define "detnewton.nodePaths" -}}
["{{ . }}/secrets.json", "{{ . }}/tls.crt", "{{ . }}/tls.key"]
{{- end }}

{{/* `resources` and `readsData`. The result ends with the list of volume mounts. */}}
{{- define "detnewton.container" -}}
{{- $values := .root.Values -}}
image: "{{ required "set image.repository" $values.image.repository }}:{{ $values.image.tag | default .root.Chart.AppVersion }}"
resources: {{ toJson .resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- if .readsData }}
envFrom: {{ toJson $values.data.envFrom }}
{{- end }}
volumeMounts:
  - {name: config, mountPath: /etc/detnewton, readOnly: true}
  - {name: temporary, mountPath: /tmp}
  - {name: kernels, mountPath: /tmp/cache}
  {{- if and .readsData $values.data.volumeMounts }}
  {{- toYaml $values.data.volumeMounts | nindent 2 }}
  {{- end }}
{{- end }}

{{/* Liveness must not depend on the quorum: a restarted replica serves nothing until it has caught up. */}}
{{- define "detnewton.probes" -}}
startupProbe:
  httpGet: {path: /healthz, port: https, scheme: HTTPS}
  periodSeconds: 2
  failureThreshold: 150
livenessProbe:
  httpGet: {path: /healthz, port: https, scheme: HTTPS}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: https, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 3
{{- end }}

{{/* `component`. Replicas become ready only after they have resolved each other. */}}
{{- define "detnewton.service" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .root.Release.Name }}-{{ .component }}
  labels: {{- include "detnewton.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "detnewton.labels" . | nindent 4 }}
{{- end }}

{{/* `name`, `maxUnavailable` and the arguments of the labels. */}}
{{- define "detnewton.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .name }}
  labels: {{- include "detnewton.labels" . | nindent 4 }}
spec:
  maxUnavailable: {{ .maxUnavailable }}
  selector:
    matchLabels: {{- include "detnewton.labels" . | nindent 6 }}
{{- end }}

{{/* A list of a key in deployment.toml, its value and the expected value. */}}
{{- define "detnewton.requireSetting" -}}
{{- if ne (index . 1 | toString) (index . 2) }}
{{- fail (printf "deployment.toml has %s = %v, but the chart needs %s: see deploy/helm/README.md" (index . 0) (index . 1) (index . 2)) }}
{{- end }}
{{- end }}
