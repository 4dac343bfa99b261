check-interval: 5s
metrics: 127.0.0.1:9301
stop-timeout: 1m
ticket-secret: secret
proxy-protocol: true

listeners:
  - listen: :443
    backend: [10.0.1.5:8080, 10.0.1.6:8080]
    cert: [site.pem]
    key: [site.pem]
    alpn: [h2, http/1.1]
  - listen: 192.0.2.1:8883
    backend: 10.0.1.7:8883, [2001:db8::7]:8883
    cert: site.pem
    proxy-protocol: false
    check-interval: 0s
    backend-tls: true
    backend-name: broker.example.com
    backend-ca: site.pem
    backend-cert: site.pem
    backend-key: site.pem
