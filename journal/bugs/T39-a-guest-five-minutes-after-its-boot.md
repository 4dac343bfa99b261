# T39: a test failed in a guest five minutes after its boot

**Found by:** CI. `TestAnyOwnersLatecomerIsTakenUnlessItsTupleHasAConnection` "gave up waiting for the latecomer to be noted" on Linux 6.1, for IPv4 alone.

**Cause.** The test, and not the product. It has its gates act as if each had a kernel of its own, and needs the owner's kernel to refuse the other's SYN cookie.
Both have one secret, so that held only because the owner had sent no cookie lately. But a listener that has never overflowed has the time zero for its last overflow, and the kernel's jiffies pass zero five minutes after a boot.
For the next two minutes every listener looks at cookies. The owner then took the client itself.

We first read the gate for a lost refusal, and the client's timers for a long backoff. The clue was that IPv6 passed straight after a wait of 30 s, in a guest that lived for 508 s.

| a guest's uptime, s | the old test | the new test |
|---|---|---|
| 4 and 15 | passed | passed |
| 302 to 347 | failed with the same words | passed twice |

**Fix.** The owner has cookies off, as in `TestALatecomerReachesItsSourceBetweenHostsWithKernelsOfTheirOwn`, which had met this before. No other test of the datapath gives two hosts such gates.
No assertion or limit has changed. It passed 200 times on a busy host. A second model read the change, and found it as strict.
