# The gate and the front's programs are pinned on the host, so replacing this pod drains nothing.
# In a rollout the new pod starts first, and takes each daemon's turn from the old: see kube/internal/node/turn.go.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: relay-node, labels: {{ include "relay.labels" "node" }}}
spec:
  selector: {matchLabels: {{ include "relay.labels" "node" }}}
  minReadySeconds: 5 # for its routes to be announced again
  updateStrategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  template:
    metadata:
      labels: {{ include "relay.labels" "node" }}
      annotations: {checksum/bgp: {{ toJson .Values.bgp | sha256sum | quote }}}
    spec:
      {{- include "relay.onMembers" . | nindent 6 }}
      serviceAccountName: relay-node
      hostPID: true # the agent tells workers apart by their processes
      initContainers:
        - name: prepare
          command: [relay-kube, prepare, "--networks={{ join "," .Values.backends.networks }}", --router-id=/run/own/id.conf]
          {{- include "relay.container" (list . "ALL") | nindent 10 }}
          volumeMounts: [{name: bpf, mountPath: /sys/fs/bpf}, {name: own, mountPath: /run/own, subPath: bird}]
        - name: enrol
          command: [relay-kube, enrol]
          {{- include "relay.container" (list .) | nindent 10 }}
          volumeMounts: [{name: certs, mountPath: /etc/relay}]
      containers:
        - name: agent
          command: [relay-kube, turn, --locks=/run/turns/agent, relay, agent, --drains-at-shutdown, --cgroup=/host/cgroup, "--allow-backend={{ join "," .Values.backends.networks }}"]
          args: {{ toJson .Values.args.agent }}
          {{- include "relay.container" (list . "NET_ADMIN" "NET_RAW" "NET_BIND_SERVICE" "CHOWN" "BPF" "PERFMON") | nindent 10 }}
          {{- include "relay.awaited" . | nindent 10 }}
          readinessProbe: {httpGet: {host: 127.0.0.1, port: 7410, path: /healthz}, periodSeconds: 2}
          volumeMounts:
            {{- include "relay.hostMounts" . | nindent 12 }}
            - {name: run, mountPath: /run/relay}
            - {name: bpf, mountPath: /sys/fs/bpf}
            - {name: cgroup, mountPath: /host/cgroup, readOnly: true}
            - {name: own, mountPath: /run/own, subPath: agent}
            - {name: tun, mountPath: /dev/net/tun}
            - {name: xtables, mountPath: /run/xtables.lock}
            - {name: turns, mountPath: /run/turns}
        - name: front
          command: [relay-kube, turn, --locks=/run/turns/front, relay, front, --drains-at-shutdown]
          args: {{ toJson .Values.args.front }}
          {{- include "relay.container" (list . "NET_ADMIN" "NET_RAW" "BPF" "PERFMON") | nindent 10 }}
          {{- include "relay.awaited" . | nindent 10 }}
          readinessProbe: {httpGet: {host: 127.0.0.1, port: 7411, path: /healthz}, periodSeconds: 2}
          volumeMounts:
            {{- include "relay.hostMounts" . | nindent 12 }}
            - {name: bpf, mountPath: /sys/fs/bpf}
            - {name: own, mountPath: /run/own, subPath: front}
            - {name: xtables, mountPath: /run/xtables.lock}
            - {name: turns, mountPath: /run/turns}
        - name: renew
          command: [relay-kube, renew]
          {{- include "relay.container" (list .) | nindent 10 }}
          volumeMounts: [{name: certs, mountPath: /etc/relay}]
        {{- if .Values.bgp.peers }}
        - name: bird
          command: [relay-kube, turn, --locks=/run/turns/bird, bird, -f, -c, /etc/bird/bird.conf, -s, /run/own/bird.ctl]
          {{- include "relay.container" (list . "NET_ADMIN" "NET_RAW" "NET_BIND_SERVICE") | nindent 10 }}
          {{- include "relay.awaited" . | nindent 10 }}
          volumeMounts: [{name: bird, mountPath: /etc/bird}, {name: own, mountPath: /run/own, subPath: bird}, {name: turns, mountPath: /run/turns}]
        {{- end }}
      volumes:
        {{- include "relay.hostVolumes" . | nindent 8 }}
        - {name: run, hostPath: {path: /run/relay, type: DirectoryOrCreate}}
        - {name: turns, hostPath: {path: /run/relay-turns, type: DirectoryOrCreate}}
        - {name: bpf, hostPath: {path: /sys/fs/bpf}}
        - {name: cgroup, hostPath: {path: /sys/fs/cgroup}}
        - {name: tun, hostPath: {path: /dev/net/tun, type: CharDevice}}
        - {name: xtables, hostPath: {path: /run/xtables.lock, type: FileOrCreate}}
        - {name: bird, configMap: {name: relay-bird}}
        - {name: own, emptyDir: {medium: Memory}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: relay-bird, labels: {{ include "relay.labels" "node" }}}
data:
  # As deploy/bird/bird.conf, which says how it works.
  bird.conf: |
    include "/run/own/id.conf";
    log stderr all;
    define FRONTS_AS = {{ int64 .Values.bgp.localAS }};
    protocol device {}
    protocol kernel { learn; ipv4 { import where ifname ~ "relay-*"; export none; }; }
    {{- if .Values.bgp.bfd }}
    protocol bfd { interface "*" { interval 300 ms; multiplier 3; }; }
    {{- end }}
    filter vips {
      if source != RTS_INHERIT then reject;
      if ifname != "relay-preferred" then { bgp_path.prepend(FRONTS_AS); bgp_path.prepend(FRONTS_AS); }
      accept;
    }
    template bgp upstream {
      local as FRONTS_AS;
      bfd {{ ternary "on" "off" .Values.bgp.bfd }};
      connect delay time 1;
      connect retry time 2;
      error wait time 1, 5;
      ipv4 { import none; export filter vips; };
    }
    {{- range .Values.bgp.peers }}
    protocol bgp from upstream { neighbor {{ .address }} as {{ int64 .as }}; }
    {{- end }}
