image: localhost/relay:lab
vips: [192.0.2.1, 192.0.2.2]
egress: 10.76.9.0/26
backends:
  networks: [10.244.0.0/16]
bgp:
  peers: [{address: 10.76.0.1, as: 65000}]
