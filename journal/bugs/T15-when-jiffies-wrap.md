# T15: a test failed in a guest's sixth and seventh minutes

**Found by:** a run of the guests' suites on a busy host, which made them late.

`TestALatecomerReachesItsSourceBetweenHostsWithKernelsOfTheirOwn` gave up waiting for its latecomer, in both families.

Its two gateways share a kernel, with the gate's guard against that turned off. It counted on the owner's listener refusing the source's cookie, since it had sent none.
Linux keeps the time of the last one in jiffies, and zero stands for never. But jiffies pass zero five minutes after boot, and for the next two every listener takes cookies.

So the test was wrong. The owner now has `tcp_syncookies` off, and the test demands the same as before. Begun 300 s after boot, the old test failed on 6.1 and 6.12, and the new one passed on both.
The datapath's other 17 tests of cookies were run at about that time too, and passed.

Real hosts have secrets of their own, and a lab's gates have the guard on. So Relay is not affected.
