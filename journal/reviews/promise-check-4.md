# The fourth repeat of the promise check

Someone who wrote none of Relay held it to [the list of promises](../../docs/reference/promise-list.md), with the same two programs as [before](promise-check-3.md), and gave the audit 17 more rounds.
The seeds were drawn at random, and no judge was loosened. Other work shared the 32 cores: the load average was 21 to 170 under the checker, and 80 to 260 under the audit.

| program | commit | seed | rounds that held | connections | changes of sender | what broke |
|---|---|---|---:|---:|---:|---|
| the list's checker, run by someone else | 1fc1a96 | 9361959 | 30 of 31 | | | P20 (H2) |
| the list's checker | bd8092c | 6168847 | 30 of 31 | 66,813 | 14,615 | P20 (H2) |
| the audit's first 88 | bd8092c | 7801083 | 78 of 88 | 388,534 | 413,589 | the 200 ms in six, and not judged in two; P15; P89 |
| its 17 new ones | eb3fd9f | 28532 | 15 of 17 | | | P39, P97 |
| seven of those, and `firewall-reloads` | 8c713a3 | 11715 | 8 of 8 | | | |

No run saw a wrong or lost byte, a reset that no death explains, a second sender, or a wrong "can be powered off".
To fit the time, 25 of the 88 ran in a second process with the same seed, three at a time like the rest. `port-reuse` ran in both, passed in both, and is in the totals twice.
**The checker and all but one of the first 88 ran on no fix after bd8092c.** The last row is `forged-tunnels`, `flood-forgets`, `user-squats`, `user-reshapes`, `library`, `library-stubborn` and `crashed-writers`.

## Each break

| round | promise | what happened | cause |
|---|---|---|---|
| `proxy-outages` | P89 | The proxy closed one client with 1011, "the backend subscribed too late to keep messages in order". Its gateway had been paused for 4 s until 7 s before, and the backend was slow. Load 255 | **The system.** It is the close that [L6b's fix](../bugs/L6-places-in-the-log.md) left, for an answer that takes over 5 s. That this one did is inferred. It is not among the known issues |
| `roll-death` | P15 | 2 of a dead gateway's 127 clients were reset only 109 s after its death, and 86 s after its reboot. Load about 160 | **The system:** later traced to [H30](../bugs/H30-a-lost-try.md). By TCP's backoff each had two earlier tries since the reboot, at about 28 and 55 s, during a roll. No gateway sent a reset for those. Both clients had the same IPv6 address, one of 32. The audit does not capture what clients send |
| `flood-holds-back` | P97 | A drain in a flood had not ended after 60 s. Load 120 to 200 | **The system:** [S16b](../bugs/S16-counting-a-flood.md), and see below |
| `library-rejected` | P39 | When every target rejects a state, the drain sends those buckets round all the other gateways. Their other clients move twice more for nothing | **The system:** X30. It fails so in every run, and passes at 10ca791 |
| the checker's `target-dies` | P20 | Two clients waited 6.6 and 6.8 s | [H2](../bugs/H2-a-target-that-dies.md), open. That round also met H2b, with a drain of 67 s |
| the six below | P4 | p99 stall was over 200 ms | X16. **Probably the host; not proved** |

| p99 in ms | control | moved | unmoved | the audit's timer, at its latest | load |
|---|---:|---:|---:|---:|---:|
| `fleet-roll` | 6 | 258 | 141 | 119 | 150 |
| `patching` | 44 | 302 | 310 | 142 | 180 to 220 |
| `commands` | 83 | 175 | 211 | 79 | 220 to 240 |
| `slow-handshakes` | 19 | 564 | 557 | 109 | 160 to 210 |
| `restarts` | 97 | | 1,114 | 516 | 210 |
| `proxy-patching` | 101 | 435 | 458 | 91 | 160 to 250 |

`patching` and `commands` were late in the same 400 ms, in different labs. `front-drains` and `front-drains-vrrp` were not judged, since their controls missed the 200 ms too.

### A drain in a flood

To tell the load from [S15b's fix](../bugs/S15-forgotten-handshakes.md), which had just landed, that round was run on two builds side by side. These runs do not replace the failure. The load was 150 to 260.

| seconds for the drain | | | | | |
|---|---:|---:|---:|---:|---:|
| bd8092c, before that fix | 20.5 | 21.4 | 24.5 | 26.8 | 21.4 |
| 0b78893, after it | 21.7 | 25.7 | **exit 1 at 30** | **34.6** | 22.1 |

The later build was slower in all five. No client was harmed in any. Even the best is twice the promise, and more than the 12 to 19 s that was known.
The drain that failed said that the agent had not answered for 10 s. The agent logged nothing in that time, and had 52,000 stragglers that their owners had yet to take. Other labs stalled for up to 1.7 s as that began. Why it was silent was not found.

## The new rounds

`syn-flood` passes at 10ca791, because four gateways share its 320,000 tuples and none reaches its limit of 100,000. The two `flood-*` rounds give one gateway all of it.
Each round was shown to fail: the first ten on a build of 10ca791, and those that pass there on a build with a planted fault.

| round | for | how it failed |
|---|---|---|
| `forged-checks` | S2 | one packet made 101, where the router cut the loop |
| `forged-acks` | S12 | no client of the dead gateway was reset in time |
| `forged-tunnels` | S4, S14 | SYNs were answered from users of fronts and gateways, and from both removed addresses |
| `closed-ports` | S13 | UDP 161 answered at both VIPs |
| `flood-forgets` | S15 | 173 of the 300 queued clients were reset |
| `flood-holds-back` | S16 | the drain had not ended after 60 s |
| `user-takes-a-port` | S5 | the stranger was given connections and their state |
| `user-lingers` | S7 | the agent hung, and so did other services' clients |
| `user-squats` | S8 | the stranger bound the echo's port |
| `user-reshapes` | S8 | connections could not move to that gateway |
| `library` | P65, P66, P70 to P72, P78, P79, P81 | planted, a server that does not call `Unread`: wrong bytes |
| `library-stubborn` | P67 to P69, P80 | planted, no `Pin`: those connections left |
| `library-careless` | P70, P74 | planted, a close that the library takes for deliberate: all 514 were lost |
| `crashed-writers` | P24 | planted, `SO_LINGER` of 0: 48 clients got only part |
| `prying` | P76, P98 | planted, a key log: found in four logs |
| `options` | P31 | planted, SACK not restored: 361 differed |
| `library-rejected` | P68 | it fails as it is |

That is one fault for each round, so not every check in them has been seen to fail. Those of HTTP, of wakes and of the metrics have not.

Three of these rounds were wrong at first, and were changed before they were committed:

- `closed-ports` passed at 10ca791, since it wanted the answer to come from the VIP.
- `user-reshapes` gave the drain 10 s, which its own slow worker used up. The promise is only that such a worker is named.
- `options` took `wscale:0,0` for a change from no scaling. That is [how it is restored](../../docs/design/tcp-state.md), and means the same on the wire.
