# Two services that know nothing of Relay: Debian's Mosquitto, and a WebSocket echo whose TLS the edge ends.
apiVersion: apps/v1
kind: Deployment
metadata: {name: backends}
spec:
  replicas: 2
  selector: {matchLabels: {app: backends}}
  template:
    metadata: {labels: {app: backends}}
    spec:
      nodeSelector: {backends: ""}
      securityContext: {runAsUser: 65534}
      terminationGracePeriodSeconds: 1
      topologySpreadConstraints: [{maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: backends}}}]
      containers:
        - {name: broker, image: "localhost/backends:lab", command: [mosquitto, -c, /etc/mosquitto.conf], startupProbe: {tcpSocket: {port: 1883}, periodSeconds: 1, failureThreshold: 60}}
        - {name: chat, image: "localhost/backends:lab", command: [probe, echo], startupProbe: {tcpSocket: {port: 8080}, periodSeconds: 1, failureThreshold: 60}}
---
apiVersion: v1
kind: Service
metadata:
  name: broker
  annotations: {relay.tidewater.dev/vip: 192.0.2.1}
spec:
  type: LoadBalancer
  loadBalancerClass: relay.tidewater.dev/edge
  externalTrafficPolicy: Local
  selector: {app: backends}
  ports: [{port: 1883}]
---
apiVersion: v1
kind: Service
metadata:
  name: chat
  annotations: {relay.tidewater.dev/vip: 192.0.2.2, relay.tidewater.dev/tls-secret: chat, relay.tidewater.dev/alpn: http/1.1, relay.tidewater.dev/check-http: /health}
spec:
  type: LoadBalancer
  loadBalancerClass: relay.tidewater.dev/edge
  externalTrafficPolicy: Local
  selector: {app: backends}
  ports: [{port: 443, targetPort: 8080}]
