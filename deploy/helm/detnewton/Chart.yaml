apiVersion: v2
name: detnewton
description: The replicas, relays and worker pools of one detnewton deployment
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.28.0-0"
