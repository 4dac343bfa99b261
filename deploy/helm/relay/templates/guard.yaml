# The controller keeps one such pod on each edge node. Its eviction drains the node: see kube/internal/controller/guards.go.
apiVersion: v1
kind: PodTemplate
metadata: {name: relay-guard, labels: {{ include "relay.labels" "guard" }}}
template:
  metadata: {labels: {{ include "relay.labels" "guard" }}}
  spec:
    {{- include "relay.pod" . | nindent 4 }}
    serviceAccountName: relay-guard
    hostNetwork: true
    terminationGracePeriodSeconds: {{ add .Values.guard.shutdownSeconds 2 }}
    tolerations:
      - {key: relay.tidewater.dev/edge, operator: Exists}
      # A silent kubelet is no reason for a drain.
      - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute}
      - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute}
      {{- range .Values.guard.tolerations }}
      {{- if not .key }}{{ fail "each of guard.tolerations needs a key, or the guard would return to a cordoned node" }}{{ end }}
      - {{ toJson . }}
      {{- end }}
    containers:
      - name: guard
        command: [relay-kube, guard, --deadline={{ .Values.guard.shutdownSeconds }}s]
        {{- include "relay.container" (list .) | nindent 8 }}
        volumeMounts: {{- include "relay.hostMounts" . | nindent 10 }}
    volumes: {{- include "relay.hostVolumes" . | nindent 6 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: relay-guard, labels: {{ include "relay.labels" "guard" }}}
spec:
  maxUnavailable: {{ .Values.guard.maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {{ include "relay.labels" "guard" }}}
