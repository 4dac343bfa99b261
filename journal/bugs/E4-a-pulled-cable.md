# E4 and V30: a pulled cable ended idle and new connections

**Found by:** a tester of 63ae1b46. The routed lab's permanent neighbours had hidden both.

**How it showed.** On a flat subnet, a cable that was out for 45 s ended every client with short keepalives. One that was out for 6 s reset those that had just connected.

**Cause.** Linux forgets its neighbours when it loses the carrier, or 8 s after they fall silent. A segment then waits for ARP and never reaches the gate, which would have kept TCP from counting it.
And when ARP fails, Linux ends a half-open socket at once.

**Fix.** The agent has its link keep neighbours without a carrier, and ask a silent one 1,000 more times. Linux uses the old address meanwhile.

| option | why not |
|---|---|
| Permanent entries | A router that changed its address would never be found again while the agent was stopped |
| A file for `sysctl.d` | It cannot name the link, nor count the routers |
| Change the settings only in a cut | That needs a running agent within 3 s |

**Tests.** `TestAPulledCableEndsNoConnection`, with the lab's new fault `unplug`; `TestAHostWithASecondRouterStillGivesUpOnTheFirst`.

**Cost.** A neighbour that is off is asked for once a second, for 16 minutes. A call to it times out, where it failed after 3 s.

## Several default routers

Linux turns to the next router only when it gives up on one, so such a host cannot always be patient. At first it kept Linux's 8 s, and the bug.
Now, while its gate hears nothing from the fleet, the agent asks every router once a second, and has Linux wait as long as none answers (`TestAHostWithTwoRoutersKeepsThemOnlyWhileNeitherAnswers`).
A lapsed lease alone would not do as the sign: a dead first router causes one too.

Only routers on the gate's link count. A tester found that a management link's, which answered, kept the bug alive.

That takes a running agent, and only one that is stopped in a cut leaves the host patient. No setting of Linux's says "unless another answers".

## E4b, which the first fix caused

Its tester dropped the carrier for 2 s, and gave the router another link address with no announcement. Clients waited 64 to 70 s, against 8 or 9 before, since the entry stayed reachable.
The agent now has Linux ask each reachable neighbour again when the carrier has changed (`TestARouterThatReturnsWithAnotherAddressIsFound`).
To delete the entries would bring E4 back behind a switch that forwards nothing for a while after its carrier returns.
