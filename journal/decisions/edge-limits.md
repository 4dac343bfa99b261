# relay-edge: limits that a move does not disturb

**The problem.** Only descriptors bounded the edge's clients, and it had no idle timeout. Two of three public configurations of HAProxy and nginx that were tried have one or the other. A failed handshake or an expired certificate left no trace.

| question | chosen | why not the other |
|---|---|---|
| whose limit | one listener's, in one process | A count for the fleet would put a shared store on the path of each connection |
| a client past it | is reset, or gets an alert for its hello | HAProxy leaves it in the queue. Here the queue is how a full worker says so, and its gateway would lend buckets away |
| when a TLS client counts | from the end of its handshake, with a look at its hello to spare the work | Counting from the accept needs a wrapper beneath TLS, which the layers look through. The library already bounds handshakes in number and time |
| a pair that moves to a process at its limit | is counted, and served | It could be declined before the commit, but then a setting would fail a drain |
| an IPv6 source | its /64 | Any host can use all of that |
| idleness | a stamp on each side, from a clock that ticks every 100 ms, and a sweep | A timer for each pair must be reset for each message, and a pointer to it takes a pair from 112 bytes to 128. The stamps lie in its padding. The kernel's own times start again when a socket is restored |
| how the idle time travels | after the state proper, where 0.2.0 does not look | A new version of the format would have kept pairs from going back to that release |
| how an idle pair ends | with resets | A FIN would say that a stalled download was whole |

The clock runs only while some listener has a timeout. Otherwise every stamp stays zero, a message costs two loads, and the state is byte for byte what it was.

**A slow reader is not idle,** though the edge may read nothing for minutes while the kernel sends what it has. So a pair whose time is up is spared if bytes are on their way, and some have left within the timeout. That time is the kernel's, so a move does give a pair that is stalled one more timeout.

**A certificate's expiry is read from the one in use,** and not from its file. The two differ just when a renewal has failed.
