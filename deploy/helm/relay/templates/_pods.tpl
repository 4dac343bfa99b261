{{/* kube/internal/names has the names that the programs know too. */}}

{{- define "relay.labels" -}}
{app.kubernetes.io/name: relay, app.kubernetes.io/component: {{ . }}}
{{- end }}

{{/* What every container has. It takes the root, and then the capabilities that it needs. */}}
{{- define "relay.container" -}}
{{- $root := first . -}}
image: {{ $root.Values.image | quote }}
terminationMessagePolicy: FallbackToLogsOnError
resources: {requests: {{ toJson $root.Values.requests }}}
env:
  - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
securityContext:
  readOnlyRootFilesystem: true
  {{- if has "ALL" (rest .) }}
  privileged: true
  {{- else }}
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL], add: {{ toJson (rest .) }}}
  {{- end }}
  {{- if has "BPF" (rest .) }}
  appArmorProfile: {type: Unconfined} # the runtime's own forbids pins in /sys/fs/bpf
  {{- end }}
{{- end }}

{{/* What every pod has. A Service's variables could pass for Relay's settings, which also begin RELAY_. */}}
{{- define "relay.pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
{{- end }}

{{/* No other taint may take a daemon away from its clients. */}}
{{- define "relay.onMembers" -}}
{{ include "relay.pod" . }}
hostNetwork: true
nodeSelector: {relay.tidewater.dev/member: ""}
tolerations: [{operator: Exists}]
priorityClassName: system-node-critical # so that in a shutdown it outlasts the guard
{{- end }}

{{/* The drain of an edge node needs the controller and the store, so they run elsewhere. It takes the component. */}}
{{- define "relay.apartOffTheEdge" -}}
nodeAffinity:
  requiredDuringSchedulingIgnoredDuringExecution:
    nodeSelectorTerms:
      - matchExpressions: [{key: relay.tidewater.dev/edge, operator: DoesNotExist}]
podAntiAffinity:
  preferredDuringSchedulingIgnoredDuringExecution:
    - {weight: 100, podAffinityTerm: {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ include "relay.labels" . }}}}}
    - {weight: 50, podAffinityTerm: {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: {{ include "relay.labels" . }}}}}
{{- end }}

{{/* The container is not ready until relay-kube says so, in /run/own. */}}
{{- define "relay.awaited" -}}
startupProbe: {exec: {command: [relay-kube, is-ready]}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 1000000}
{{- end }}

{{- define "relay.nobody" -}}
securityContext: {runAsNonRoot: true, runAsUser: 65534, runAsGroup: 65534, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{/* What a node's daemons and its guard share. It outlives their pods. */}}
{{- define "relay.hostMounts" -}}
- {name: certs, mountPath: /etc/relay}
- {name: last-good, mountPath: /run/relay-host}
- {name: state, mountPath: /var/lib/relay-host}
{{- end }}

{{- define "relay.hostVolumes" -}}
- {name: certs, hostPath: {path: /run/relay-kube, type: DirectoryOrCreate}}
- {name: last-good, hostPath: {path: /run/relay-host, type: DirectoryOrCreate}}
- {name: state, hostPath: {path: /var/lib/relay-host, type: DirectoryOrCreate}}
{{- end }}
