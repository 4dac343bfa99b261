# K40: a death reset connections that had closed on living gateways

**Found by:** `TestEveryKindOfFaultOnce`, in 3 runs of 23 on busy cores.

**How it showed.** As one gateway was declared dead, or booted, another sent a reset for a connection that both ends had closed seconds before.

**The trace.** We logged every waiter, and the test failed at once. gw1 had a bucket that was quiet for gw2. Then gw1 was cut off, and gw2 lost its power. As gw1 returned, it noted a client
that it had no socket for as one of gw2's, and 50 ms later it ceded the bucket. That client was served, moved and closed. 16 s after the note gw2 was dead, and gw1 sent a reset with the note's number.
By reading, the packet was a copy from gw1's own successor.

**Cause.** A note meant only "no socket here", and nothing took it back. The checks before a reset spare a connection that is open, but not one that has closed since.

**Fix.**

| a false note came from | now |
|---|---|
| a later owner's copy, or a stale front's packet | none is made for a copy, or without a recent proof that there is no successor |
| a client of another holder | none is made while a bucket has several, and a holder's list deletes it |
| a connection that is served here, or a repeat of its last ACK | its packets delete it, and none is made just after it has closed |
| a connection whose TIME_WAIT has moved here | a kept reset is checked against those, as a packet is |
| a living holder whose last incarnation had died | a death is forgotten once the gateway is back and its waiters are gone |

**Wrong guess.** We first blamed the last three alone. Fixing those would have hidden this trace, since the connection happened to close on gw1.

**Tests.** `waiters_test.go` of the datapath, and `TestADeathIsNotHeldAgainstTheNextIncarnationsClients`.

**Cost.** Where two gateways that may have a bucket's connections fail together, its clients are reset when they next send, and not at the death. [That now takes three](F3s-two-holders.md).

**Left, by reading.** A gateway that only its clients hear may close a connection and then die. That client still gets a reset, which it discards.
