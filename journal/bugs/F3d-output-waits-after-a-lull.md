# F3d: output waited after a lull, while a front was off

**Found by** the second reader of [the change that caused it](../decisions/a-front-that-is-lost-too.md), a model.

**How it showed.** The audit's round `idle-fleet` stops every daemon and powers off two of four fronts. Each message then came about 2 s late. 63ae1b46 had no such wait.

**Cause.** A front without the store gives a lease only once the routers have been sending it packets for 1.25 s. Its own questions count, but it made those out of passing packets, so a lull stopped them.
Behind a firewall that drops UDP to the VIPs, none ever came back.

**Fix.** The questions never stop. A neighbour that never answers, on a link that leads nowhere, has the kernel send an ARP probe every 110 ms, and the front makes a question of each.
Each question also goes as a TCP reset, to the address and port of the last client's packet. The rule for a lease has not changed.

| option | why not |
|---|---|
| undo the change | One host of three that loses power would leave its clients hanging. |
| skip the 1.25 s after a lull | A host that was frozen has had a lull too, and may be dead. |
| eBPF's timers | They cannot send. |
| a SYN as the question | A front of the last release would steer it, and leave a half-open socket for drains to wait for. |

**Tests.** `TestAnIdleGateHasALeaseAtOnceWithNoStoreThoughAFrontIsOff`, with and without the firewall. `idle-fleet` now holds: its latest message took 219 ms, which is TCP's first try after a lapsed lease.

**Cost.** One more link on each front, with nine frames a second. A front without the store sends twice as many questions.
In the partition of [F3e](V31-V57-F3e-what-a-node-cannot-know.md), which looks the same from inside, a dead gateway now sends without that wait too.

**Left.** Questions are IPv4, and a stateful firewall may drop both kinds. An idle gateway then sees the same whether the others are off, or have declared it dead behind a cut, so it must wait.
`TestAnIdleGateHasALeaseThoughNoQuestionPasses` is expected to fail.
