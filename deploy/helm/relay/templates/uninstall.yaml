# The guards' finalizers would outlive the controller, and so would its Secrets and the nodes' labels.
{{- $hook := dict "helm.sh/hook" "post-delete" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
apiVersion: batch/v1
kind: Job
metadata: {name: relay-uninstall, annotations: {{ merge (dict "helm.sh/hook-weight" "1") $hook | toJson }}}
spec:
  template:
    spec:
      {{- include "relay.pod" . | nindent 6 }}
      {{- include "relay.nobody" . | nindent 6 }}
      serviceAccountName: relay-uninstall
      restartPolicy: OnFailure
      containers:
        - name: uninstall
          command: [relay-kube, uninstall]
          {{- include "relay.container" (list .) | nindent 10 }}
{{- include "relay.rights" (dict "root" . "name" "relay-uninstall" "annotations" $hook "rules" `
ClusterRole:
  - {apiGroups: [""], resources: [nodes], verbs: [list, patch]}
Role:
  - {apiGroups: [""], resources: [pods], verbs: [list, patch, delete]}
  - {apiGroups: [apps], resources: [deployments], verbs: [deletecollection]}
  - {apiGroups: [""], resources: [secrets, configmaps], resourceNames: [relay-authority, relay-edge, relay-fleet], verbs: [delete]}
`) }}
