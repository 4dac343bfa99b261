# In a rollout the new pod starts first, and the old one hands it every pair.
# So the pod declares no port: that would be a host port, and the second pod could not be scheduled.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: relay-edge, labels: {{ include "relay.labels" "edge" }}}
spec:
  selector: {matchLabels: {{ include "relay.labels" "edge" }}}
  minReadySeconds: 2
  updateStrategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  template:
    metadata: {labels: {{ include "relay.labels" "edge" }}}
    spec:
      {{- include "relay.onMembers" . | nindent 6 }}
      serviceAccountName: relay-edge
      terminationGracePeriodSeconds: 3600 # it serves whatever cannot move, and otherwise exits at once
      containers:
        - name: edge
          command: [relay-kube, edge, --]
          args: {{ toJson .Values.args.edge }}
          {{- /* It begins as root only to become user 901, with the one capability that ports under 1024 need. */}}
          {{- include "relay.container" (list . "SETUID" "NET_BIND_SERVICE") | nindent 10 }}
            runAsGroup: 901
          {{- include "relay.awaited" . | nindent 10 }}
          volumeMounts: [{name: run, mountPath: /run/relay, readOnly: true}, {name: own, mountPath: /run/own}]
      volumes:
        - {name: run, hostPath: {path: /run/relay, type: DirectoryOrCreate}}
        - {name: own, emptyDir: {medium: Memory}}
