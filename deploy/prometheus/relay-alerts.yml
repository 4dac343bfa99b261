# Alerts for Relay. Each runbook is a section of docs/guides/runbook.md. "page" means that clients suffer, or that the fleet
# could not recover from the next failure; "ticket" can wait for the morning.
groups:
  - name: relay
    rules:
      - alert: RelayDaemonDown
        expr: up{job="relay"} == 0 unless on (instance) last_over_time(relay_mode{mode="drained"}[1h]) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer, and was not drained."
          runbook: docs/guides/runbook.md#daemon-down

      - alert: RelayDaemonStuck
        expr: relay_healthy == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The daemon at {{ $labels.instance }} is running, but has stopped responding."
          runbook: docs/guides/runbook.md#daemon-stuck

      - alert: RelayNodeNotReady
        expr: relay_ready == 0 unless on (instance) last_over_time(relay_mode{mode="drained"}[1h]) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot carry traffic. Its /readyz says why."
          runbook: docs/guides/runbook.md#node-not-ready

      - alert: RelayNoWorkers
        expr: relay_listeners == 0 and relay_buckets > 0 or relay_listeners == 0 and on (instance) relay_mode{mode="serving"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is in service, and has no worker to serve clients."
          runbook: docs/guides/runbook.md#no-workers

      - alert: RelayLeaseLapsed
        expr: relay_leased == 0 and relay_buckets > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears no front, so it has stopped sending to its clients."
          runbook: docs/guides/runbook.md#lease-lapsed

      - alert: RelayGatewayUnheard
        expr: max(relay_gateways_unheard) > 0
        for: 15s
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways have stopped answering the fronts. Their clients wait."
          runbook: docs/guides/runbook.md#gateway-unheard

      - alert: RelayManyGatewaysUnheard
        expr: min(relay_grace_suspended) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "So many gateways have stopped answering the fronts that the network is suspected. Their clients wait."
          runbook: docs/guides/runbook.md#many-gateways-unheard

      - alert: RelayGatewayOverdue
        expr: max(relay_gateways_overdue) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} gateways are past their grace period, and cannot be declared dead. Their clients get silence."
          runbook: docs/guides/runbook.md#gateway-overdue

      - alert: RelayGatewayDead
        expr: sum(max by (mode) (relay_gateways{life="dead", mode!="drained"})) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways died without being drained."
          runbook: docs/guides/runbook.md#gateway-dead

      - alert: RelayStoreUnreachable
        expr: count(relay_store_reachable == 0) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} daemons cannot write to the store."
          runbook: docs/guides/runbook.md#store-unreachable

      - alert: RelayPeerUnreachable
        expr: relay_neighbour_reachable == 0
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the agent of the next gateway, so they cannot move connections."
          runbook: docs/guides/runbook.md#peer-unreachable

      - alert: RelayStoreRestoring
        expr: max(relay_store_restoring) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The store lost its contents, and the fleet has not finished putting them back."
          runbook: docs/guides/runbook.md#store-restoring

      - alert: RelayFrontOnStandby
        expr: relay_front_announcement{announcement="standby"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the store or some gateways, so other fronts carry its traffic."
          runbook: docs/guides/runbook.md#front-on-standby

      - alert: RelayNoFrontAnnounced
        expr: count(last_over_time(relay_front_announcement[1d])) unless sum(relay_front_announcement{announcement!="withdrawn"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No front's daemon says that it announces the VIPs."
          runbook: docs/guides/runbook.md#no-front-announced

      - alert: RelaySteeringSlow
        expr: histogram_quantile(0.99, rate(relay_steering_lag_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} learns of moves {{ $value | humanizeDuration }} late at p99."
          runbook: docs/guides/runbook.md#steering-slow

      - alert: RelayClocksDiffer
        expr: abs(relay_clock_timestamp_seconds - timestamp(relay_clock_timestamp_seconds)) > 2 or increase(relay_steering_lag_negative_total[15m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from that of Prometheus, or is behind some gateway's."
          runbook: docs/guides/runbook.md#clocks-differ

      - alert: RelayFreezesLong
        expr: histogram_quantile(0.99, sum by (le) (rate(relay_freeze_seconds_bucket[5m]))) > 0.15
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Freezes last {{ $value | humanizeDuration }} at p99, which leaves little of the 200 ms that a client may stall."
          runbook: docs/guides/runbook.md#freezes-long

      - alert: RelayHandoffsAborting
        expr: sum(rate(relay_handoffs_total{outcome="aborted"}[5m])) / sum(rate(relay_handoffs_total{outcome!="refused"}[5m])) > 0.05
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of handoffs abort."
          runbook: docs/guides/runbook.md#handoffs-aborting

      - alert: RelayDrainStuck
        expr: relay_mode{mode="draining"} == 1 and on (instance) increase(relay_handoffs_total{outcome="committed"}[2m]) == 0
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is draining, and nothing moves."
          runbook: docs/guides/runbook.md#drain-stuck

      - alert: RelayPacketsDropped
        expr: rate(relay_packets_total{fate=~"drop_.*", fate!~"drop_(malformed|fragment|bad_signal|copy|untunnelled|closed_port|unsteered|forged)"}[2m]) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} drops {{ $value | humanize }} packets a second as {{ $labels.fate }}."
          runbook: docs/guides/runbook.md#packets-dropped

      - alert: RelayConnectionsEnded
        expr: increase(relay_agent_events_total{event="drop_unwoken"}[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} ended connections that it could not wake after a handoff."
          runbook: docs/guides/runbook.md#connections-ended

      - alert: RelayServerClosesOnMoves
        expr: increase(relay_agent_events_total{event="connections_abandoned"}[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A server on {{ $labels.instance }} closed connections instead of handing them off."
          runbook: docs/guides/runbook.md#server-closes-on-moves

      - alert: RelayCertificateExpiring
        expr: relay_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has under 14 days left."
          runbook: docs/guides/runbook.md#certificate-expiring

      - alert: RelayBuildsMixed
        expr: count(count by (version) (relay_build_info)) > 1
        for: 24h
        labels: {severity: ticket}
        annotations:
          summary: "The fleet has run {{ $value }} builds for a day."
          runbook: docs/guides/runbook.md#builds-mixed

      # These are for relay-edge, and are silent without it.
      - alert: RelayEdgeDown
        expr: up{job="relay-edge"} == 0 unless on (instance) last_over_time(relay_mode{mode="drained"}[1h]) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "An edge on {{ $labels.instance }} does not answer, and its gateway was not drained."
          runbook: docs/guides/runbook.md#edge-down

      - alert: RelayEdgeUnserved
        expr: increase(relay_edge_unserved_total[5m]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The edge on {{ $labels.instance }} reaches no backend for clients of {{ $labels.listen }}."
          runbook: docs/guides/runbook.md#edge-unserved

      - alert: RelayEdgeBackendDown
        expr: max by (backend) (relay_edge_backend_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The backend {{ $labels.backend }} fails the edge's health checks."
          runbook: docs/guides/runbook.md#edge-backend-down

      - alert: RelayEdgeBadResponses
        expr: sum by (listen) (rate(relay_edge_http_errors_total{status="502"}[5m])) > 0.01 * sum by (listen) (rate(relay_edge_requests_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the requests to {{ $labels.listen }} get a 502."
          runbook: docs/guides/runbook.md#edge-bad-responses

      - alert: RelayEdgeRefusing
        expr: increase(relay_edge_refused_total{limit="max-connections"}[5m]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The edge on {{ $labels.instance }} refuses new clients of {{ $labels.listen }}, at its max-connections."
          runbook: docs/guides/runbook.md#edge-refusing

      - alert: RelayEdgeHandshakesFailing
        expr: sum by (listen) (rate(relay_edge_handshake_failures_total{reason=~"refused|alert"}[5m])) > 1 + sum by (listen) (rate(relay_edge_accepted_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Most TLS handshakes at {{ $labels.listen }} fail."
          runbook: docs/guides/runbook.md#edge-handshakes-failing

      - alert: RelayEdgeCertificateExpiring
        expr: min by (file) (relay_edge_certificate_expiry_timestamp_seconds - time() < 14 * 86400 and changes(relay_edge_certificate_expiry_timestamp_seconds[14d]) == 0 or relay_edge_certificate_expiry_timestamp_seconds - time() < 3600)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The edge's {{ $labels.file }} expires soon, and has not been renewed."
          runbook: docs/guides/runbook.md#edge-certificate-expiring

      - alert: RelayEdgeLogDropping
        expr: increase(relay_edge_access_log_dropped_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The edge on {{ $labels.instance }} drops lines of its access log."
          runbook: docs/guides/runbook.md#edge-log-dropping
