#!/bin/bash
# Follow deploy/helm/README.md against a Kubernetes control plane on loopback. No container is started.
# Needs detnewton, etcd, helm, kubectl, kube-apiserver, kube-controller-manager, openssl and python3 on PATH.
# Usage: validate-chart.sh [FIRST_PORT]
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
port=${1:-16443}
work_directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$work_directory"' EXIT
cd "$work_directory"
ln -s "$repository/deploy" deploy
export KUBECONFIG=$PWD/kubeconfig KUBECACHEDIR=$PWD/cache

wait_until() {
    for _ in {1..120}; do
        "$@" >/dev/null 2>&1 && return
        sleep 0.5
    done
    tail ./*.log >&2
    echo "error: '$*' has not succeeded within 60 s" >&2
    exit 1
}

etcd_url=http://127.0.0.1:$((port + 1)) peer_url=http://127.0.0.1:$((port + 2))
etcd --listen-client-urls "$etcd_url" --advertise-client-urls "$etcd_url" --listen-peer-urls "$peer_url" \
    --initial-advertise-peer-urls "$peer_url" --initial-cluster "default=$peer_url" >etcd.log 2>&1 &
token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >tokens.csv
openssl genrsa -out accounts.key 2048
kube-apiserver --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "$port" --cert-dir certificates \
    --endpoint-reconciler-type none --etcd-servers "$etcd_url" --token-auth-file tokens.csv --authorization-mode RBAC \
    --service-cluster-ip-range 10.96.0.0/24 --service-account-issuer "https://127.0.0.1:$port" \
    --service-account-key-file accounts.key --service-account-signing-key-file accounts.key >apiserver.log 2>&1 &
kubectl config set-cluster local --server "https://127.0.0.1:$port" --certificate-authority certificates/apiserver.crt
kubectl config set-credentials admin --token "$token"
kubectl config set-context local --cluster local --user admin --namespace ml
kubectl config use-context local
wait_until kubectl get --raw /readyz
kube-controller-manager --kubeconfig "$KUBECONFIG" --secure-port 0 --leader-elect=false \
    --controllers deployment,job,replicaset,statefulset,disruption,serviceaccount >controllers.log 2>&1 &
kubectl create namespace ml
kubectl label namespace ml pod-security.kubernetes.io/enforce=restricted

bash -euo pipefail -c "$(sed -n '/^```sh/,/^```$/{/^```/!p}' "$repository/deploy/helm/README.md")"

has_every_pod() {
    [ "$(kubectl get pods --output name | wc -l)" = 27 ] &&
        [ "$(kubectl get poddisruptionbudgets --output 'jsonpath={.items[*].status.expectedPods}')" = "20 5" ]
}
wait_until has_every_pod
kubectl get pods,secrets,configmaps --output json | python3 -c '
import json, sys

objects = {(item["kind"].lower(), item["metadata"]["name"]): item for item in json.load(sys.stdin)["items"]}
volumes = [volume for item in objects.values() if item["kind"] == "Pod" for volume in item["spec"]["volumes"]]
for source in (source for volume in volumes for source in volume.get("projected", {}).get("sources", [])):
    ((kind, reference),) = source.items()
    assert {item["key"] for item in reference["items"]} == objects[kind.lower(), reference["name"]]["data"].keys()
'
kubectl get jobs,statefulsets,deployments,poddisruptionbudgets,persistentvolumeclaims,services
kubectl get job clicks-bootstrap
helm upgrade clicks deploy/helm/detnewton --namespace ml --reuse-values
[ -z "$(kubectl get jobs --output name)" ]
echo "the chart is valid"
