# Settings for relay-edge. Copy this to /etc/relay/edge.yaml, and try it with
#   relay-edge --config /etc/relay/edge.yaml --check
# Each key is a flag's name. One at the top is the default for every listener.

check-interval: 2s

listeners:
  - listen: :443
    backend:
      - 10.0.1.5:8080
      - {addr: "10.0.1.6:8080", weight: 2}
    # Or round-robin. With source, one client address always gets the same backend.
    balance: least-connections
    #check-http: /health
    #max-connections: 50000
    #idle-timeout: 4m
    # With no certificate, everything is passed through.
    #cert: [/etc/relay/edge/example.com.pem, /etc/relay/edge/example.org.pem]
    #alpn: [h2, http/1.1]
    #proxy-protocol: true

  - listen: :1883
    backend: 10.0.1.7:8883
    backend-tls: true
    backend-name: broker.example.com
