# The text of deployment.toml and of ca.crt: pass them with --set-file. The replicas and relays come from the first.
config: ""
caCertificate: ""
# Change it to restart every pod after the Secrets have changed.
credentialRevision: ""
clusterDomain: cluster.local
# Whether `helm install` creates the history, with the operator token in the Secret RELEASE-operator.
bootstrap: true

image:
  repository: ""
  tag: ""  # The default is the chart's appVersion.
imagePullSecrets: []

# Access to the snapshots, for replicas and workers.
data:
  serviceAccountName: default
  envFrom: []
  volumes: []
  volumeMounts: []

replicas:
  storage: 40Gi
  storageClassName: ""
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 4, memory: 4Gi}

relays:
  resources:
    requests: {cpu: 2, memory: 2Gi}

workers:
  # A worker derives its thread count and its memory limit from these limits.
  resources:
    limits: {cpu: 2, memory: 8Gi}
  maxUnavailable: 10%

# By site, such as `east: {workerCount: 100, nodeSelector: {topology.kubernetes.io/zone: east}, tolerations: []}`.
# Its workers use the credential pool-SITE, and its relays get the same nodeSelector and tolerations.
sites: {}
