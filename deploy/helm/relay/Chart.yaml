apiVersion: v2
name: relay
description: A TCP and TLS load balancer whose nodes can be drained with no client noticing
version: 0.1.0
# A pod's token names the pod, and AppArmor has a field, from 1.30.
kubeVersion: ">=1.30.0-0"
