# Settings for relay-edge. Copy this to /etc/relay/edge.yaml, and try it with
#   relay-edge --config /etc/relay/edge.yaml --check
# Each key is a flag's name. One at the top is the default for every listener.

check-interval: 2s
#access-log: /var/log/relay/edge.log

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
    #client-ca: /etc/relay/edge/devices.pem
    #client-crl: /etc/relay/edge/revoked.pem
    #alpn: [h2, http/1.1]
    #proxy-protocol: true
    # Read HTTP/1.1, to route by host or path and to set X-Forwarded-For. Then alpn cannot have h2.
    #http: true
    #routes:
    #  - {host: chat.example.com, path: /ws, backend: 10.0.3.5:8080}

  - listen: :1883
    backend: 10.0.1.7:8883
    backend-tls: true
    backend-name: broker.example.com
