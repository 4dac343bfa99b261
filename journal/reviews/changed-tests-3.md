# Changed tests, the third time

The [rule](changed-tests.md) is the same. This covers f3e741a to e46d860, and was written by someone who made none of those changes.
The verdicts come from reading the diffs. No failure was reproduced, so the causes are their authors' word.

## Weaker, and now mended

`TestLifeOfAConnection` (05224c2) lost its check that an orphan is still connected. An agent now ends an orphan that is spent, and no test showed
that one with bytes to deliver is not. `TestAnOrphanIsNotSpentUntilItHasDeliveredEverything` does, and fails if FIN_WAIT1 counts as spent.

## Weaker, and left so

For none of these did we know a strict form that we could also show to be reliable.

| test | was the old one wrong? | what is lost |
|---|---|---|
| `TestAFleetRestoresAWipedStore` (857cf58) | Partly. Its 4 s included two kills and a boot by the lab. | **Its deadline.** This is the change that was [undone once before](changed-tests.md), with a second case added. Only the drain's own timeouts of 20 and 35 s bound it. Part of the miss is Relay's: a dead front costs 2.75 s, and the pace of so short a drain leaves the fronts 1.75. |
| chaos: half of the load must arrive (86ab078) | Arguably. Clients that back off in step are TCP's doing. | **The workload was changed after a failure, and the floor is easier.** A client that is silent for 40 s gets a successor. Both count towards what arrived, and only one towards what was due. So many clients that stall for minutes no longer fail it, and in the suite [nothing else notices them](#what-the-second-reading-left). |
| chaos: a gap behind a `queue` (c6d1674) | Yes. The gate now hides what became of a second try. | The excuse is tied to a gateway that had both the fault and the flow. But the gap may be of any size, and need not be resent. The client's bytes are still checked. |
| chaos: a leap of a clock (1b872c7, d548d62) | It was too wide. | It now needs a cause, but no longer needs a fault, and after a failure the gates are read for longer. So it reaches the final drains. That failure's cause was guessed, not seen. |
| chaos: no route; a sender that was cut off; a front that is cut from a router, or lacks claims | Yes. No fleet could answer those. | **Four new excuses, each added after a failure.** Each is tied to a fault, and has cases on both sides. Two are wider than their reasons. With routers, the faults that take every front need only fall within 6 s, and a pause counts. A sender counts as cut off around a freeze or a reboot too, though the trail saw its packet leave. |
| the capture behind a full queue (904736f) | Yes. `tbf` drops part of a batch and reports success, with no Relay. | In two tests, a target may take up to 64 KiB of unsent data for sent, if it then sends it. Lost bytes still fail, and so does any gap on an unshaped link. About as narrow as it can be. |
| `TestTenThousandMoves` (bd62a78) | Yes. In a guest, the 2 ms measured the emulator. | Rounding is held far more tightly. But nothing bounds the whole gain, and two limits now come from the socket under test: the lead from its pacing rate, and the round trip from its longest wait. Forged copies no longer reach the client, though their stamps are checked. The drop that they caused is real, and was left in the system as harmless. |
| `TestUpgradingTheKernel` (27ca9ec) | It was open to that drop, but never failed. | The clients discard forged segments **and nothing checks their stamps.** A copy with the wrong unit, after a move between kernels, would pass. `TestOverdueFlightIsResent` covers each kernel alone. |
| the planted early activation (bec1c78) | Yes. It could lose only empty votes, and do no harm. | The judge and the assertion are the same. But it loses every second vote for connections, where every fourth would have kept the rate. The bug is easier to catch. |
| `TestAnIdleConnectionHoldsNoBuffer` (22a735c) | Yes. It weighed the runtime's records. | Its limit equals about 7,460 of the old bytes, where 7,400 was asked for. It takes the least of five readings, so a buffer that is kept only sometimes passes. Not a fault test. |
| audit: the new `proxy-*` rounds (e46d860) | They asked more than the proxy promises. | After a run in which it happened, a message may follow the reply that unsubscribed its client, or be dropped, if it was published before. The judge was changed, and the proxy was not. The older rounds are judged as before. |
| the runs on [separate machines](../measurements/separate-machines-2.md), made by hand (3d9c413) | Arguably. | **After failing runs,** four routers became eight, and busy clients got a send buffer of 2 MiB. So the later runs had an easier network and more patient clients. Their judge is [below](#a-last-reading). |

## What the second reading left

| [too wide](changed-tests-2.md#weaker-and-left-so) | now |
|---|---|
| simulation: a SYN that a dead gateway answers | **Mended** (5cdd19e). |
| audit: P2's move back has no end | **Mended** (3328e65): 30 s, from the return or from the mending of a fault that concerns it. |
| chaos: a bucket that is held up, or a leap, under any node's fault | **Mended for `relay lab chaos`, and not for the suite.** What only the old rules excuse breaks `prompt-recovery`, which `lab/test/chaos` ignores. |
| chaos: a survivor may stall for 6 minutes | **The same.** The new bound was refitted after failing runs five times or more, nearly always to allow more, and allows the median stall four times its length. Ten fresh seeds then kept it. Table cases show that it can fail, but no planted bug does. |
| the simulation's floors; a gate that could not be read lacks the bucket; a drain's test that sets its fault up three times; the guest's priority | Unchanged. |

## As strict

| test | change | why it stands |
|---|---|---|
| `TestAbort`, and all of `repair` (e68c49a) | `tcp_retries2` is 255 | The tests' own fence refused for ever, which the gate does not. Two tests of the real gate guard that, with 5 and 6 retries. |
| the one-way rule (2ba3c8d) | spares the backbone | Cutting an application from its backbone is no fault of Relay's. The gateway still reaches no front, peer or store, and must show as down. |
| audit: `old-clients` (638741e) | settings change only between handshakes | The audit broke its own clients, as it does with no Relay. Same settings, clients and judge. |
| audit: a rebooted gateway (80ed04a) | its capture begins sooner | Stricter. |
| `TestADeathWithinTheGracePeriodIsCaught` (05a99ec) | one cut of 24 s, not four short ones | The planted death could hardly happen in those. Same assertions, and one chance. |
| chaos: `pause-source`, `no-freeze` | a new fault, so every seed is a new schedule | Stricter: a missing fence now shows. |
| chaos: `jump-clock` (7509a3d) | leaves BIRD and keepalived out | The lab never could step their clocks. |
| `rig.Clients` (3c962d9) | only echo sockets | Every caller asks about echo clients. |
| `TestAShutdownsDrainTriesAgain`, `TestRestoreOverTimeWait`, `TestOutsidersCannotForgeOrReflectSignals`, `repair`'s links and resets | set-up | No assertion changed. The second and third causes were inferred. |
| `layertest` (bc0ac3e) | 20 s from the last byte read | A hang still fails. |
| a SYN-ACK in a hold; `quiet_ends.txt`; a second `init`; records of another version | follow a fix or a feature | The same margins and refusals. |
| the GRIP application; the kernels' suites | every proxy is restarted; twice the guests | Harder. |
| giving way (d0d30e2) | a burst is told by traffic | `TestWorkersAreBusyOnlyIfMostAreSlowToRun`, `TestOneBusyTargetHoldsUpOnlyItsOwnShare` and the cases of busy targets went with the polls. **A drain no longer gives way to a busy target.** Not fault tests. |

## A last reading

This covers e46d860 to 9453983, and the judge of the separate machines. It is by another reader who changed none of them, and who ran nothing.
Only one existing test changed in those commits. The first judge of the machines was never committed, so its rules are its author's word.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `TestFaultsOfAHost` (9453983) | Yes. Since 8c004da the agent puts a VIP back within a second, so the doctor could rightly find nothing. | **Yes.** It wants the same finding, address and remedy, within the same time. The cure is checked before the agent returns, so the agent cannot hide a bad remedy. `TestClientsOutliveTheRemovalOfAGatewaysVIPs` covers a running agent. |
| machines: a list excuses no connection that was heard from later | Yes, too wide. A list may have a socket that had just moved. | **Stricter.** It only takes excuses away. But it counts in rounds, so a connection may outlive its gateway by up to 10 s, or a minute in a soak, and still be excused. |
| machines: a visitor's last delivery is discounted | Yes. `timed` records a step that failed as a delivery. | **Slightly weaker than the rule above,** and still stricter than the first judge. It discounts one for every visitor, even one that failed in a request, where nothing false was counted. No case shows that a visitor with two later deliveries is rejected. Run 3 passed only when judged again. |
| machines: the busy clients' buffer | Yes. The client gave up at its first short write, which no promise forbids a fault to cause. | **No.** That was the only thing that failed a long stall, since this judge bounds none. Chaos and the benchmarks are unaffected. Linux caps the 2 MiB by `wmem_max`, which the scripts do not set. |
| machines: eight routers for four | Arguably. Three were overloaded. | **No.** The set-up was eased after a failure. Run 2 and the hour's run remain failures, and neither was repeated as it stood. |

Two more things in that judge are wide. A refused dial is excused while any gateway is off or booting, whichever refused it. And logins are
compared in total, so one that was lost with its connection can hide an extra one. Wrong, repeated and skipped deliveries are never excused.
