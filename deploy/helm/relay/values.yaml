# docs/guides/kubernetes.md goes from here to a drain. The first four have no default.

# Built from the Dockerfile, or by "make image".
image: ""

# The addresses that Services get: at most 16, and IPv4. They can never be changed.
vips: []

# The prefix that connections to backends leave from. It can never be changed. A /26 carries 980,000 to each backend.
egress: ""

backends:
  # What the edge may dial: the pods' prefixes, or with nodePorts the nodes'.
  networks: []
  # pods, if the edge nodes reach pods by their own link. On an overlay network, nodePorts.
  via: pods

# The routers to which each edge node announces the VIPs and the egress prefix. With none, BIRD does not run, and routing them is up to you.
bgp:
  localAS: 65001
  # As {address: 10.0.0.1, as: 65000}.
  peers: []
  # Turn it off for routers that lack it. A node that loses power then stays in the route until BGP's timer ends.
  bfd: true

guard:
  # How many edge nodes may be drained at once.
  maxUnavailable: 1
  # A shutdown's drain has this long. Keep it within the kubelet's shutdownGracePeriod less its shutdownGracePeriodCriticalPods.
  shutdownSeconds: 60
  # For any other taints that the edge nodes have. Never tolerate one that marks a drain.
  tolerations: []

# More flags for relay agent, relay front and relay-edge, such as --mtu=1460 for the first two.
args:
  agent: []
  front: []
  edge: []

imagePullSecrets: []

# Each container asks for this. None has a limit, since a daemon that is throttled or killed stalls clients.
requests:
  cpu: 20m
  memory: 64Mi
