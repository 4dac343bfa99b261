# S13: a front's UDP services could be reached at a VIP

**Found by:** the review of 10ca791.

**How it showed.** Under keepalived, a client got answers from a front's port 161 at both VIPs.

**Cause.** The VIP is then an address of the front's link, and the front passed to its stack whatever it did not steer. Only a gate dropped that.

**Fix.** The front drops it too, and counts it as `drop_unsteered`. Neighbour discovery passes.

**Test.** `TestFront`, in `datapath`. Three of its rows said that UDP and ICMP pass, and now say that they are dropped. Four are new.

**Cost.** A VIP on a keepalived front no longer answers pings. It never did in any other layout.

**Review.** A second engineer checked that "too big" still reaches its socket, and that no guide pings a VIP. A neighbour on the front's own link can still reach a UDP service
in a broadcast frame, by reading; it can reach the front's own address anyway.
