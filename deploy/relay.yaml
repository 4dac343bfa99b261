# /etc/relay/relay.yaml: one file for Relay's daemons and for the operator's commands.
#
# The keys are the flags' names; 'relay agent --help' lists the agent's. A flag beats its variable (--log-format is
# $RELAY_LOG_FORMAT), which beats the daemon's section, which beats the top of this file. A line that is commented
# out shows the default. An unknown key or a bad value anywhere stops every daemon from starting.

# The stores, each as host or host:port. An operator's host needs only this and its certificate.
store: [10.0.2.1, 10.0.2.2, 10.0.2.3]

# The directory with ca.pem, cert.pem and key.pem.
#certs: /etc/relay

# This node's IPv4 address, for which its certificate is valid. Every daemon needs it.
addr: 10.0.10.1

# This node's name in the fleet. The default is the host's name. Set it before you rename the host.
#name: gw1

# A name for the hosts that may fail, or be drained, together. By default it has none.
#zone: zone1

# The link that carries the service's traffic, on a gateway or a front.
#link: eth0

# The largest packet that passes between all fronts and gateways. The link's own MTU applies if it is less.
#mtu: 1500

# debug, info, warn or error; and text or json.
#log: info
#log-format: text

# Where /metrics, /healthz and /readyz are served, read-only, to anybody who can reach them; or off. Without a port,
# the agent uses 7410 and a front 7411. For Prometheus to scrape it, give this node's address.
#metrics: 127.0.0.1

agent:
  # Where workers find the agent. They look for it at $RELAY_AGENT, or else at the default.
  #socket: /run/relay/agent.sock

  # The package's unit lets only system users and systemd's dynamic users run workers. These may too. By default there are none.
  #worker-user: [alice]
  # Who may be given the connections, and the secrets, that root's workers have accepted. By default only root.
  #for-root: [app]
  # A port is kept for the last user who served it. This gives it to another. By default there are none.
  #port-user: [7000=app]

  # Ports that clients may reach at the VIPs though no worker has them. By default there are none.
  #open-port: [80, 443]

  # What workers may dial from the egress addresses, each as [USER@]ADDRESS[/BITS][:PORT]. By default nothing.
  #allow-backend: [10.0.1.0/24, "app@10.0.2.5:5432"]

  # How many clients a second the whole fleet resets when several gateways die at once. Set it to what your login can take.
  #reset-rate: 10000

  # Where the gate is pinned, so that it outlives the agent. To change it, drain the node and reboot.
  #pin-dir: /sys/fs/bpf/relay

front:
  #pin-dir: /sys/fs/bpf/relay

  # How long a gateway that no front hears keeps its connections. Its clients wait that long after a crash,
  # and must all log in again after any longer cut. Any period from 5s up is sound. See liveness.md.
  #grace: 1m0s

# For 'relay store', in a fleet with no etcd of its own.
store-member:
  #data-dir: /var/lib/relay
  #run-dir: /run/relay

  # Where it listens, if 'addr' is only forwarded to this host. The default is 'addr'.
  #listen: 10.244.1.7

  # With no leader, start only once every member answers. With false, writes are
  # lost if this disk was rolled back to a snapshot. See store.md.
  #wait-for-all: true

  # All of the members, this one too. The default is this one alone, unless 'store' lists several.
  #member: [store1=10.0.2.1, store2=10.0.2.2, store3=10.0.2.3]
