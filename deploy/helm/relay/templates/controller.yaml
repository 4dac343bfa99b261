{{- with (lookup "v1" "ConfigMap" .Release.Namespace "relay-fleet").data }}
{{- if or (ne (toJson (sortAlpha (splitList "," .vips))) (toJson (sortAlpha $.Values.vips))) (ne .egress $.Values.egress) }}
{{- fail (printf "a fleet's addresses can never be changed: its vips are %s, and its egress is %s" .vips .egress) }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: relay-controller, labels: {{ include "relay.labels" "controller" }}}
spec:
  replicas: 2 # one leads
  selector: {matchLabels: {{ include "relay.labels" "controller" }}}
  template:
    metadata: {labels: {{ include "relay.labels" "controller" }}}
    spec:
      {{- include "relay.pod" . | nindent 6 }}
      {{- include "relay.nobody" . | nindent 6 }}
      serviceAccountName: relay-controller
      priorityClassName: system-cluster-critical
      affinity: {{- include "relay.apartOffTheEdge" "controller" | nindent 8 }}
      containers:
        - name: controller
          command:
            - relay-kube
            - controller
            - --vips={{ join "," .Values.vips }}
            - --egress={{ .Values.egress }}
            - --networks={{ join "," .Values.backends.networks }}
            - --node-ports={{ eq .Values.backends.via "nodePorts" }}
          {{- include "relay.container" (list .) | nindent 10 }}
          volumeMounts: [{name: certs, mountPath: /etc/relay}, {name: tmp, mountPath: /tmp}]
      volumes: [{name: certs, emptyDir: {medium: Memory}}, {name: tmp, emptyDir: {medium: Memory}}]
