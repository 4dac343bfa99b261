# For promtool. Each series is sound for ten minutes, and then not.
rule_files: [../../../../deploy/prometheus/relay-alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'relay_healthy', values: '1x10 0x20'}
      - {series: 'relay_listeners', values: '4x10 0x20'}
      - {series: 'relay_buckets', values: '256x30'}
      - {series: 'relay_neighbour_reachable', values: '1x10 0x20'}
      - {series: 'relay_gateways_unheard', values: '0x10 2x20'}
      - {series: 'relay_gateways_overdue', values: '0x10 1x20'}
      - {series: 'relay_grace_suspended', values: '0x10 1x20'}
      - {series: 'relay_store_restoring', values: '0x10 1x20'}
      - {series: 'relay_steering_lag_seconds_bucket{le="0.25"}', values: '0+100x10 1000+90x20'}
      - {series: 'relay_steering_lag_seconds_bucket{le="0.5"}', values: '0+100x10 1000+100x20'}
      - {series: 'relay_steering_lag_seconds_bucket{le="+Inf"}', values: '0+100x10 1000+100x20'}
      - {series: 'relay_steering_lag_negative_total', values: '0x10 0+1x20'}
      - {series: 'relay_freeze_seconds_bucket{le="0.15"}', values: '0+100x10 1000+90x20'}
      - {series: 'relay_freeze_seconds_bucket{le="0.2"}', values: '0+100x10 1000+100x20'}
      - {series: 'relay_freeze_seconds_bucket{le="+Inf"}', values: '0+100x10 1000+100x20'}
      - {series: 'relay_mode{instance="gw1", mode="draining"}', values: '1x30'}
      - {series: 'relay_handoffs_total{instance="gw1", outcome="committed"}', values: '0+100x10 1000x20'}
      - {series: 'relay_handoffs_total{instance="gw1", outcome="aborted"}', values: '0+1x30'}
      - {series: 'relay_packets_total{fate="drop_malformed"}', values: '0+1000x30'}
      - {series: 'relay_packets_total{fate="drop_over_mtu"}', values: '0x10 0+1000x20'}
      - {series: 'relay_agent_events_total{event="drop_unwoken"}', values: '0x10 0+1x20'}
      - {series: 'relay_agent_events_total{event="connections_abandoned"}', values: '0x10 0+1x20'}
      - {series: 'relay_certificate_expiry_timestamp_seconds', values: '31536000x10 86400x20'}
      - {series: 'relay_build_info{version="1"}', values: '1x1500'}
      - {series: 'relay_build_info{version="2"}', values: '_x10 1x1490'}
      - {series: 'up{job="relay-edge", instance="gw2"}', values: '1x10 0x20'}
      - {series: 'relay_edge_unserved_total', values: '0x10 0+1x20'}
      - {series: 'relay_edge_backend_down{backend="a:1"}', values: '0x10 1x20'}
      - {series: 'relay_edge_requests_total{listen=":443"}', values: '0+1000x30'}
      - {series: 'relay_edge_http_errors_total{listen=":443", status="502"}', values: '0+5x10 50+20x20'}
      - {series: 'relay_edge_refused_total{limit="max-connections"}', values: '0x10 0+1x20'}
      - {series: 'relay_edge_refused_total{limit="max-connections-per-source"}', values: '0+1x30'}
      - {series: 'relay_edge_accepted_total{listen=":443"}', values: '0+100x30'}
      - {series: 'relay_edge_handshake_failures_total{listen=":443", reason="alert"}', values: '0+50x10 500+200x20'}
      - {series: 'relay_edge_certificate_expiry_timestamp_seconds{file="forgotten"}', values: '1210200x30'}
      - {series: 'relay_edge_access_log_dropped_total', values: '0x10 0+1x20'}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 9m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="RelayDaemonStuck"}', value: 1}
          - {labels: '{alertname="RelayPeerUnreachable"}', value: 1}
          - {labels: '{alertname="RelayNoWorkers"}', value: 1}
          - {labels: '{alertname="RelayGatewayUnheard"}', value: 1}
          - {labels: '{alertname="RelayGatewayOverdue"}', value: 1}
          - {labels: '{alertname="RelayManyGatewaysUnheard"}', value: 1}
          - {labels: '{alertname="RelayStoreRestoring"}', value: 1}
          - {labels: '{alertname="RelaySteeringSlow"}', value: 1}
          - {labels: '{alertname="RelayClocksDiffer"}', value: 1}
          - {labels: '{alertname="RelayFreezesLong"}', value: 1}
          - {labels: '{alertname="RelayHandoffsAborting"}', value: 1}
          - {labels: '{alertname="RelayDrainStuck"}', value: 1}
          - {labels: '{alertname="RelayPacketsDropped"}', value: 1}
          - {labels: '{alertname="RelayConnectionsEnded"}', value: 1}
          - {labels: '{alertname="RelayServerClosesOnMoves"}', value: 1}
          - {labels: '{alertname="RelayCertificateExpiring"}', value: 1}
          - {labels: '{alertname="RelayEdgeDown"}', value: 1}
          - {labels: '{alertname="RelayEdgeUnserved"}', value: 1}
          - {labels: '{alertname="RelayEdgeBackendDown"}', value: 1}
          - {labels: '{alertname="RelayEdgeBadResponses"}', value: 1}
          - {labels: '{alertname="RelayEdgeRefusing"}', value: 1}
          - {labels: '{alertname="RelayEdgeHandshakesFailing"}', value: 1}
          - {labels: '{alertname="RelayEdgeCertificateExpiring"}', value: 1}
          - {labels: '{alertname="RelayEdgeLogDropping"}', value: 1}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="RelayBuildsMixed"}', value: 1}
