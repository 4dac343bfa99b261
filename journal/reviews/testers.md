# Testers

Five testers who had written none of Relay each took a part of 87f34c32, for most of an hour. They had the code, the requirements and the lists of promises and known bugs, but not this journal.
A find had to repeat on the unchanged programs, and to pass with its trigger left out. Each fix then went to a new tester, and so did each repair of a fix but the last.

| who | found |
|---|---|
| the core | W63 |
| the library | L16, L17, S30, S31, W50, H50, H51 |
| the proxy and the log | L30, L31, W70 to W73 |
| the operator's tools | W60, W61, W62, W64, W65, W15b |
| every promise | nothing new: see [the tenth check](promise-check-10.md) |
| one more, from the others' leads | L32 to L36, W51, W74, H52 |
| testers of fixes | H60, H60b, K19d, L30b to L30d, L31b, W61b, W63b, W63c, and the mistakes in each entry's "What failed" |

[The list of bugs](../bugs/README.md) links each. None of them saw a handoff lose, repeat or change a byte.

**Most first fixes were wrong somewhere.** Those for S30, H50, K19c, L30, L31, L32, L35, W63b and W74 each broke something that had worked. H50's and L35's were undone.
Every round of testers found something, the last one too. So there are more.

## A second round

Four new testers took fa527541 in the same way, and five more took the fixes.

| who | found |
|---|---|
| the core | W67, H61 to H64 |
| the clients and connectors | L35b, L37, L37b, L38 to L41, W75, W79 |
| the operator's tools | W68, W68b, W69, W69b, W76 to W78 |
| every promise | nothing new: see [the eleventh check](promise-check-11.md) |
| testers of fixes | H63b, H65, and the mistakes in each entry's "What failed" |

Two of those lost data in plain use of the proxy: L39 in a drain, and L40 in an upload. The handoff itself again lost nothing.
The first fixes for W67, W75 and H63 each broke something that had worked, and were repaired. Those for W68 and W76 left a case out. This round too found more to its end.

## Leads that nobody followed

These are from reading, or were seen once. None has a test.

- A store's member whose host is renamed exits 2, and its unit does not start it again.
- A gateway that is given a new address may be refused until `relay remove`, which the guide does not say.
- A renewed key that the user `relay` cannot read may be ignored, while `doctor` calls it good.
- If the store goes silent just as a drain ends, a host that a roll has out may be called safe (W64).
- A roll never doubts the reboot of a host that is only a front, for a shutdown's sake (W61b).
- The automatic balancer believes the counts of a gateway whose worker has no link (W63b).
- With 2^20 buckets on three gateways, one drain took 95 s on a busy host.
- Clients with BBR, 100-byte segments and no timestamps or SACK crawled for a minute after faults, in three runs. Their own pacing had collapsed. Whether held packets make that worse is unknown.
- With the backbone paused, a Tidewater client that has left with a request pending fails a drain.
- After a cut in a NATS cluster, one subscription in fifteen runs began 2 s early, which is more than L6e allows. `head` and `find` trust the same check of the leader as L33 did.
- A log that is full of large messages took 6 to 10 s to start, of the 30 that a proxy allows.
- A keep-alive that the backend acted on, and a balancer answered with 504, loses its answer (W70).
- A server whose `Protocols` has only encrypted HTTP/2 now takes the unencrypted kind too (L16).
- A lock file of another user's leaves a log's directory unlocked, with a warning (L31).
- A backend that sends `100 Continue` by itself, and then 503 as it stops, may lose a proxy's messages.
- After a death, an old socket in LAST-ACK on a reused port kept one client waiting for over 200 s.
- Connections that were reset in a full worker's accept queue may not hold up a drain.
- The package's `prerm` does not refuse if the agent is stopped or has failed.
- A roll may miss a store's member that is on a host's second address, or is rejoining, and a front that has a gateway's name at another address.
- On a fleet that was half upgraded from 0.1.0, the check's `half-open`, `stale-front` and `target-dies` each failed in their one run. The last looked like the checker's mistake.
- When three hosts that were each a gateway and a front shut down together, two were still withdrawing their fronts after 100 s.
