# Half-open connections

A client is connected once it has the SYN-ACK. If its ACK is lost, the gateway has only a request socket, and Linux forgets one
easily. The client's next segment then draws a reset. The audit at 4681f51 saw two such resets, and we found a second way to them by reading.

## A freeze

In `long-freeze`, gw2 first sent to the two clients at 7.8 and 8.85 s, froze from 8.84 to 63.9 s, and reset them at 79.9 and 114.7 s. Linux repeats a
SYN-ACK after 1, 3, 7, 15 and 31 s, all inside the freeze, and gives up at 63 s. Both clients had backed off past that.
Two plain namespaces with no Relay, a lost ACK and a cut of 55 s did the same: a reset at 74 s.

- *Call it an exception.* True to Linux, but we promise that a frozen gateway's clients carry on.
- *Ask for `net.ipv4.tcp_synack_retries`.* It covers workers in any language, but also sshd, and an operator can forget it.
- *Keep the socket by dropping repeats in the gate.* A repeat is counted whether or not it leaves.
- *`TCP_SYNCNT` on the listener.* Chosen: it is one line, and `Control` can change it. With 6, only one repeat follows a freeze of 60 s, and it may be lost. With 7, two do.

With 7, the plain client got its echo at 74 s. In a lab, all 35 half-open connections of a gateway outlived a freeze of 59 s, half of them backing off and half silent.
The price is that a forged SYN's socket stays 247 s and not 63. The backlog still bounds their number, and a drain still waits only 10 s.

The lab's permanent neighbour entries hide one more way. Without one, ARP fails during a cut, and the plain server had forgotten its request socket
within 8 s, on its own "host unreachable". Stopping that would take a program on every gateway's loopback. promises.md lists it instead.

## A hold

The gate lets no SYN-ACK out during a hold, and told TCP so. Linux forgets a request socket when a repeat cannot be sent, so an ordinary move could reset
a client whose ACK had been lost. `TestAHalfOpenConnectionOutlivesAHold` showed that in both families. TCP is now told that the segment left.

Other fences still refuse a SYN-ACK. Every handshake that a client could believe in has a route of its own by then, so what they end is a leftover,
which would be in the way if its tuple moved here.

## Two clients that crawled

In `old-clients`, two clients had not finished after 68 s. We suspected the lack of timestamps and SACK, which was wrong. The gateways' acknowledgements
of one had, after its first move, advanced by 126, 63, 3,339 and 8,064 bytes: all multiples of 63. They had dialled at 350.43 and 350.47 s over a path of 60 ms, and the audit turned
`tcp_window_scaling` off at 350.50 to 350.52 s. So each offered scaling in its SYN, and ignored it in the SYN-ACK. The gateway scaled its window by 1,024 and the client did not.

Two plain namespaces did the same, with `wscale 10` in the SYN-ACK and `snd_wnd:69` on the client. The audit now lets handshakes finish before it changes a setting. Its judge is as it was.

## A front without its daemon

With two fronts, four gateways, front1's daemon killed and gw1 dead, 45 of 400 new clients waited, and all were served once the daemon was back.
Withdrawing such a front would break "every working front keeps its share", and its kernel cannot learn of successors by itself. So this stays, as a known exception.
promises.md had said that draining the front ends the wait, but that drain is refused.
