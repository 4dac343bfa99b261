# S2: a health check answered itself for ever

**Found by:** the review of 10ca791.

**How it showed.** One SYN from VIP:7403 to VIP:7403 went round between the router and the fronts, even through restarts of their daemons.

**Cause.** The check keeps no state, and took anything with a SYN flag for a probe, its own SYN-ACK too. Two fronts could be set on each other in the same way, with a SYN or a FIN.

**Fix.** Every answer is an ACK from a health port, and none of those is answered. Nor is a SYN-ACK, or anything from a VIP.

**Test.** `TestAFrontNeverAnswersAnAnswer`, in `datapath`.

**Cost.** A balancer that happens to check from port 7403 or 7404 can connect, but gets no text.

**Review.** A second engineer followed each kind of answer into another front and into a stack, and found none that is answered twice.
A third gave the program 221,184 probes, with every set of flags, three header lengths, and VIPs and fronts as their senders, and gave each of the 43,776 answers back to it. None was answered.
