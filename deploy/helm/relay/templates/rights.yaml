{{- define "relay.rights" -}}
{{- $namespace := .root.Release.Namespace }}
{{- $annotations := toJson (default dict .annotations) }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ .name }}, annotations: {{ $annotations }}}
{{- range $kind, $rules := fromYaml .rules }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata: {name: {{ $.name }}, annotations: {{ $annotations }}}
rules: {{- toYaml $rules | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata: {name: {{ $.name }}, annotations: {{ $annotations }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $.name }}}
subjects: [{kind: ServiceAccount, name: {{ $.name }}, namespace: {{ $namespace }}}]
{{- end }}
{{- end }}

{{- /* Only the controller can read the authority's key. A ClusterRole's rules are for every namespace, and a Role's for Relay's. */}}
{{- include "relay.rights" (dict "root" . "name" "relay-controller" "rules" `
ClusterRole:
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch, patch]}
  - {apiGroups: [""], resources: [services, secrets], verbs: [list, watch]}
  - {apiGroups: [""], resources: [services/status], verbs: [update]}
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests], verbs: [list, watch]}
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests/approval, certificatesigningrequests/status], verbs: [update]}
  - {apiGroups: [certificates.k8s.io], resources: [signers], resourceNames: [relay.tidewater.dev/fleet], verbs: [approve, sign]}
Role:
  - {apiGroups: [""], resources: [secrets], verbs: [create]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [relay-authority], verbs: [get]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [relay-edge], verbs: [update]}
  - {apiGroups: [""], resources: [services], resourceNames: [relay-store-0, relay-store-1, relay-store-2], verbs: [get]}
  - {apiGroups: [""], resources: [configmaps], verbs: [get, list, watch, create]}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch, delete]}
  - {apiGroups: [""], resources: [podtemplates], verbs: [list, watch]}
  - {apiGroups: [apps], resources: [deployments], verbs: [list, watch, create, update, delete]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, create, update]}
`) }}

{{- include "relay.rights" (dict "root" . "name" "relay-node" "rules" `
ClusterRole:
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests], verbs: [create, get]}
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
Role:
  - {apiGroups: [""], resources: [services], resourceNames: [relay-store-0, relay-store-1, relay-store-2], verbs: [get]}
`) }}

{{- include "relay.rights" (dict "root" . "name" "relay-store" "rules" `
ClusterRole:
  - {apiGroups: [certificates.k8s.io], resources: [certificatesigningrequests], verbs: [create, get]}
Role:
  - {apiGroups: [""], resources: [services], resourceNames: [relay-store-0, relay-store-1, relay-store-2], verbs: [get]}
`) }}

{{- include "relay.rights" (dict "root" . "name" "relay-edge" "rules" `
ClusterRole:
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
Role:
  - {apiGroups: [""], resources: [secrets], resourceNames: [relay-edge], verbs: [list, watch]}
`) }}

{{- include "relay.rights" (dict "root" . "name" "relay-guard" "rules" `
ClusterRole:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
Role:
  - {apiGroups: [""], resources: [pods], verbs: [get]}
`) }}
