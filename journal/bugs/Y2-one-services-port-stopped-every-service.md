# Y2: one Service's port stopped the changes of every Service

**How it showed.** A Service asked for port 10256, which kube-proxy has at every address of a node. Port 22 beside sshd is the likely case. It was given a VIP. From then on every edge refused every plan, so a good Service was never served, and a new edge pod did not start. Deleting the Service did not help, since its listener lingers for an hour.

**The cause.** `relay-edge` opens all of its ports or none. The controller asks `relay-edge --check` about each Service for that reason, but on another node, and that opens no port.

**The fix.** The edge's parent leaves such a listener out, and tells the Service by an Event. It finds out by binding the port at a loopback address that nobody names. A bind at the VIP could meet a socket that is being moved, and would then take a working listener away. So a program that listens at the VIP itself still stops a reload. The controller refuses the health check's two ports.

**The tests** are the lab's `bad_services` and `TestOnlyAPortThatTheNodeHasOnEveryAddressIsSetAside`.
