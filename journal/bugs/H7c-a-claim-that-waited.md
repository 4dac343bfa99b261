# H7c: a master's claim of the VIPs waited for RTNL

**Found by:** [H7's](H7-cut-host-takes-the-vip.md) reproduction, on a machine where other labs were starting and stopping.

**How it showed.** Under keepalived, one host was cut from its peers, and tried for the VIP every 12 s. Of 300 new clients in 30 s, 5, 5, 8 and 5 got no answer in four runs. The reproduction allows 3.
A capture at the router showed the preferred master's answer to those tries after 12, 198 and 522 ms. All five clients of that run were lost in the last gap.

**Wrong guess.** That the tunnel's new header had broken the question which goes round by the router. The contest's code had not changed, and 0.2.0 lost 1 and 4 clients beside it.

**Cause.** `Claim` asked netlink for the link's index and address, and `Router` for its index. The kernel answers that under RTNL, [as elsewhere](flaky-tests.md). A host that starts containers holds it as the labs did.

**Fix.** The index comes from an ioctl, and the address from the name of the packet socket that sends the claim. The lists of addresses and of IPv4 routes need no RTNL since Linux 6.9, so older kernels still wait.
Not taken: to keep the link's address from the daemon's start. It can change (H20).

| called side by side for 20 s, on that machine | worst |
|---|---|
| `net.InterfaceByName`, with which `Claim` began | 578 ms |
| `Claim` now, with the close of its socket after the claim is out | 53 ms |
| `Router` now | 25 ms |

With the fix, the reproduction lost 0, 0, 0, 0, 1 and 2 clients in six runs, three at a time on the same busy machine. Each try still costs the 10 to 20 ms that H7 states.

**Tests.** `TestAClaimGivesTheRouterTheLinksAddressOfTheMoment` and `TestTheRouterIsThatOfTheLinksLongestRoute` check the answers. Neither fails without the fix: to hold RTNL would stall every other test on the machine.
