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

# The volume in which a pod keeps the kernels that it has compiled for a processor type other than the image's. That takes
# about 20 s in each new pod. A volume that pods share, such as `persistentVolumeClaim: {claimName: kernels}`, saves the time.
# It holds machine code, so let only these pods write to it.
kernelCacheVolume: {}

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
  # A replica or a relay derives its thread count from its CPU limit.
  resources:
    requests: {memory: 4Gi}
    limits: {cpu: 4}

relays:
  resources:
    requests: {memory: 2Gi}
    limits: {cpu: 2}

workers:
  # A worker derives its thread count and its memory limit from these limits.
  resources:
    limits: {cpu: 2, memory: 8Gi}
  maxUnavailable: 10%

# By site, such as `east: {workerCount: 100, nodeSelector: {topology.kubernetes.io/zone: east}, tolerations: []}`.
# Its workers use the credential pool-SITE, and its relays get the same nodeSelector and tolerations.
sites: {}
