# The members have no disks. One comes back empty wherever it is scheduled, and catches up. If most do, the fleet writes the contents again.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: relay-store, labels: {{ include "relay.labels" "store" }}}
spec:
  replicas: 3
  serviceName: relay-store
  podManagementPolicy: Parallel # a new store needs every member
  minReadySeconds: 2
  selector: {matchLabels: {{ include "relay.labels" "store" }}}
  template:
    metadata: {labels: {{ include "relay.labels" "store" }}}
    spec:
      {{- include "relay.pod" . | nindent 6 }}
      {{- include "relay.nobody" . | nindent 6 }}
      serviceAccountName: relay-store
      priorityClassName: system-cluster-critical
      affinity: {{- include "relay.apartOffTheEdge" "store" | nindent 8 }}
      containers:
        - name: store
          command: [relay-kube, store]
          {{- include "relay.container" (list .) | nindent 10 }}
          {{- include "relay.awaited" . | nindent 10 }}
          volumeMounts: [{name: certs, mountPath: /etc/relay}, {name: own, mountPath: /run/own}]
      volumes: [{name: certs, emptyDir: {medium: Memory}}, {name: own, emptyDir: {medium: Memory}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: relay-store, labels: {{ include "relay.labels" "store" }}}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {{ include "relay.labels" "store" }}}
{{- range until 3 }}
---
# A member is known by this address, which outlives its pods.
apiVersion: v1
kind: Service
metadata: {name: relay-store-{{ . }}, labels: {{ include "relay.labels" "store" }}}
spec:
  ipFamilies: [IPv4]
  selector: {statefulset.kubernetes.io/pod-name: relay-store-{{ . }}}
  publishNotReadyAddresses: true
  ports: [{name: clients, port: 2379}, {name: peers, port: 2380}, {name: reports, port: 2381}]
{{- end }}
