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

[The list of bugs](bugs.md) links each. None of them saw a handoff lose, repeat or change a byte.

**Most first fixes were wrong somewhere.** Those for S30, H50, K19c, L30, L31, L32, L35, W63b and W74 each broke something that had worked. H50's and L35's were undone.
Every round of testers found something, the last one too. So there are more.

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
