# The audit's findings and first runs

The promises' ids are those of [the audit](../../lab/audit/README.md).

## Findings

The latest run is [that for 0.3.0](#the-run-for-030). The journal also has [the eleventh check](promise-check-11.md), and [the likely cause](../bugs/U4-the-audit-starved-itself.md) of findings 12, 25 and 31. No run has found a wrong byte, a lost message or, but for the SYN-ACKs of findings 24 and 29, a stale sender.

| | promise | what happened | status |
|---|---|---|---|
| 1 | C1, C5 | A drain hung for over a minute after its gateway lost power. | Fixed in d041a41. |
| 2 | C2 | With `--json`, a command that failed before it had a result printed nothing. | Fixed in 1851826. |
| 3 | F2 | "Served again within 15 s" had no conditions, but needs the store, and grows with the skew. | promises.md says so. |
| 4 | T7 | A `PUB` of 65,536 bytes makes a `MSG` of 65,538. | [Kept](../decisions/longest-line.md), and documented. |
| 5 | C8 | Just after the store was wiped, commands saw an empty fleet. | Fixed. |
| 6 | P2 | The judge took a long move's second round for a second sender. | The judge was wrong; [reviewed](changed-tests.md). |
| 7 | W3 | With two workers paused and the agent restarted, the drain says `177 stragglers remain (no worker answers for it)`, and names neither. | Fixed: it names them. |
| 8 | R5 | A roll stopped with two of four gateways drained, and the store was wiped. The same command then failed for good on the reserve, since it no longer took those two for its own. | They must be undrained by hand, as limits.md now says. The round does that, after a wipe only. |
| 9 | C1 | `--lock-timeout` must be at least 10 s, which neither the help nor the documents said. | They do now. |
| 10 | P6 | In `agent-crashes`, the timestamp fell at one change of sender, 27 ms after the source's last segment. The client was a slow reader behind the WAN, and lost nothing. | [Fixed](../decisions/repair.md#a-timestamp-that-fell), if it was pacing, which a test shows can do this. Once in 263,933 changes, and not in 169,685 more that were run to diagnose it. The audit did not print by how much, and does now. |
| 11 | P4 | In `isolated`, three quiet connections were reset by a successor. They were last heard from `gw1`, whose last move ended 38 ms before `gw2` was cut off. | Probably they had moved to `gw2` without a segment, and the judge is wrong: in six runs to diagnose it, `gw2` held all 70 lost connections that were last heard elsewhere. The judge now counts as `gw2`'s whatever its kernel shows on it after the cut, unless another gateway went on sending for it; [reviewed](changed-tests.md#the-last-reading). |
| 12 | P5 | In `patching`, p99 was 1.8 s moved and 1.7 s unmoved, beside a control of 171 ms. | **Probably the host; not proved.** The load average was over 130, and the audit's own timer was 577 ms late. It did not recur in [the next run](#the-run-at-c11a1f7), on a quiet host: 24 and 27 ms. That points to the host, but is another seed and a later commit, and no fix was aimed at it. |
| 13 | P5 | The judge passes a group with nobody in it, and leaves out a connection that breaks later. In `stragglers` all that moved go to a gateway that is then killed, so their stall is printed as 0 s and is not judged. | It now prints `NOT JUDGED` for such a group, and still does not time it. `paused-worker` times a drain beside paused workers too, and keeps its clients. |

### After the redesign of failover

These were found on a host that other work kept at a load average of 50 to 150.

| | promise | what happened | status |
|---|---|---|---|
| 14 | F6 | With the fronts' daemons down and two fronts off, a push to quiet clients waited 26 s, until they spoke. Once TCP had backed off for longer than a lease, every retransmission found it lapsed (`idle-fleet`). | Fixed in 09a83ae. |
| 15 | F6, F7 | A stale front left standby when the store then stopped for everybody, and swallowed its share of a successor's packets (`standby-front`). | Fixed in b2c05dc. |
| 16 | F6 | A gateway and then its successor froze, and both came back without the store. The successor's clients waited for the store (`two-owners-return`). | Fixed in d9e29f7; limits.md has what is left. |
| 17 | P4 | A rule dropped what one gateway sent to the fleet. It served its clients all through the grace period, and then all 356 were **reset** (`one-way-all`). | 3e99f26 was not enough: at `--grace 3s` the gateway was dying 0.4 s before it had a successor to speak for it. Fixed since the store must have it as unheard for 6 s. promises.md excepts a gateway whose clients are all idle. |
| 18 | P4 | A connection with a shut window moved, and its new gateway froze before the client had answered. The fence ended it, and it was **reset** within the grace period: by chance in `port-reuse` and `old-clients`, and 55 at once in `shut-windows`. | Fixed in 00e431d. |
| 19 | | A host that was its own front sent one stamp round for ever, and took 60 GB of the machine (`whole-hosts-vrrp`). Relay's developers traced it; the audit has no judge for that. | Fixed in 5e9dbc6. |
| 20 | F2 | A front with no daemon goes on sending its share of new clients to a dead gateway. | promises.md says so. Since fixed (H12), and `unconfirmed-no-daemon` tries it. |
| 21 | | A gateway whose workers had all crashed stayed `serving`, and 18 of 60 new clients failed 25 s later. A balancer's health check would have gone round it. | **Open.** Nothing promises otherwise, and no round checks it. |
| 22 | F7 | No front noticed a frozen gateway for 11 s, while the kernel's lock on links was busy (`return-to-empty`). From reading, the failure detector waits for the announcer's netlink calls. | **Open.** Seen once. |
| 23 | F6 | One idle client's echo came 3.3 s late as the VRRP master was drained (`whole-hosts-vrrp`). Its gateway had been frozen earlier, which may have stretched its timeout. | **Not explained.** Seen once; the audit now prints the segments around a wait. |
| 24 | C1, P4 | On a link of 4 Mbit/s that was offered several times that, drains ran for over a minute and 123 clients broke. Some broke on a gateway that no drain had touched. | **Fixed**, in three steps. The gate keeps Relay's own traffic from starving a client to death; [SYN-ACKs](../decisions/late-syn-acks.md) go first; and a source [waits for a slow link](../decisions/slow-links.md) to carry its snapshots. |
| 25 | P5 | p99 was 204 to 428 ms in six rounds, beside controls under 200. | **Probably the host.** In four, the late deliveries fell in the same half second as another lab's. |

The audit was wrong too, and was changed in these ways. No limit was.

- A client that has backed off for a grace period has one try left in its 40 s, and the WAN sometimes lost that or its reset. The WAN then stopped losing packets when the clients finished, which has been [undone](restored-tests.md).
- Three new scripts set faults so close that TCP's backoff ran on from one to the next, or so far apart that a grace period ended between them.
- F4 blamed a quiet connection's reset on the wrong dead gateway, and P2 charged a move back to a later command.

## The run for 0.3.0

All 121 rounds ran with the seed 137625049, drawn at random, by a model that wrote none of Relay. They had 7 cores of a busy host, with 3 to 5 labs at once, which was too many.
107 ran at 69b023df. The other 14, all timed, and every repeat ran at 2d7a7586 with the two restated checks below. **At the first try 96 passed, 22 failed, and 3 were `BUSY`.**
No run showed a wrong byte, a lost message, a stale or second sender, or a wrong "can be powered off". Three `user-*` rounds were first stopped and begun again, since the copy that they ran from lacked `examples/python`.

Each of the 25 was repeated with the same seed and fewer labs beside it. A repeat does not cancel a failure, so the causes are given.

| rounds | first try | cause | repeated |
|---|---|---|---|
| `flood-holds-back` | Q9, C1: no end in 60 s | **Relay's: S16b.** See below | **failed each time:** twice over 60 s beside two or three labs, and 32.3 s alone |
| `old-clients`, `prying` | P2: four clients moved with no command | The judge. Each was in its TLS handshake when a `move` exited 0, and that move counted `handshakes` | passed |
| `bursts` | C5: `--within 6s` failed; P4: one client broke | It was in its handshake, and the drain gave it up at its limit and counted it, as is now promised. The command took 10 s more to exit than the agent took, which is starvation | passed |
| `proxy-agents`, `-outages`, `-backend`, `-log-crashes` | P4: 493 clients closed with 1011; one C1 | The audit's backend makes one publish call at a time, and fell up to 47 s behind. The proxy waits 30 s for an answer, and a graceful stop of that backend took up to 32 s | passed |
| `proxy-patching` | P5: 618 ms for the moved, 1,148 for the rest | Nearly all in one burst, with no command moving anything. That it was the same queue is inferred | **2.8 s** beside a flood; 17 ms alone |
| `front-drains-bgp`, `-vrrp` | P5: 286 and 222 ms | All but a few were due in bursts, one of them the same second as `proxy-patching`'s | 38 and 20 ms |
| `whole-hosts-bgp` | P5: 542 ms | In bursts, beside a flood | 125 ms |
| `target-dies`, `whole-hosts-vrrp`, `fleet-roll` | `BUSY` | The controls had 0.35 to 2.3 s | 93, 76 and 27 ms |
| `hostile`, `long-freeze`, `no-daemons` | F6, F7: waits of 2 to 5 s | Nearly all in the same 4 s in three labs, as five labs began together, and in `long-freeze` before any fault. One of them ran on into its freeze. Three later waits that were read are unexplained, but in two the client seems not to have sent | passed |
| `edge-return`, `stale-front`, `strangers`, `firewall-reloads`, `worker-crashes` | F2, F6, F7: waits of 2 to 4 s | Probably the host. The audit's own timer was 0.3 to 2 s late where it was measured | passed |
| `flood-forgets-limited` | Q8, C1: no end in 60 s | S16b, with three floods at once | passed |
| `crashed-writers` | W5: one of 200 was reset with no byte | **Not proved.** Probably its starved worker had yet to read it when it was stopped, 5 s after the clients began | passed |

**The flood.** Alone, every client had moved after 3.6 s and the last bucket after 8.4 s. The other 24 s went on 106,000 stragglers, of which 9 s came after the 15 s that `--evict` gives a handshake.
Beside other labs, the source's threads waited about four times as long as they ran, and its buckets had not all left after 33 s. A profile showed no one cause: 14% of the agent's time was in noting handshakes, 13% in listing sockets, and 8% in the sweep.
**It is no regression:** 0.2.0 took 32.6 s alone on the same cores, in one run, with its last bucket gone after 8.0 s. Neither Relay nor the round was changed.

**Two checks were restated** ([judge_handshakes.go](../../lab/audit/judge_handshakes.go)). Each excuses more than before, and only what the documents allow. A second reader found that they match the promises.

- **P2.** A move that counts N unfinished handshakes explains one late change of sender each, for N clients that had dialled by its end and got nothing before its start. In a trial with 150 halting clients, moves counted 11, and P2 held.
- **P4.** A drain with `--within` or `--deadline` may end as many TLS or WebSocket handshakes as it counts, and no sooner than promises.md says. Only the judge's own tests have used that so far.

The reader's slack: P2 takes any client with no byte yet for unfinished, and P4 takes every client for a straggler, which allows 1.5 s sooner.

## The run at e46d860

`make audit AUDIT='-parallel 5 -seed 179078631'`, once, at e46d860, in 14 minutes, by someone who wrote none of Relay and only the last nine rounds. The seed was drawn at random.
It had 16 of 32 cores, though not to itself. The test suite and chaos ran beside it, and the load average was between 33 and 174. **69 of 74 rounds passed.**
It had 287,481 connections, 15.6 million segments, 411,821 changes of sender and 5.6 million `MSG`s. Deaths cost 8,541 connections on their victims, and 283 that were last heard from a moving source.

| | round | promise | what happened | cause |
|---|---|---|---|---|
| 29 | `one-way` | P2 | **A second gateway sent for one connection**, 2.0 and 2.8 s after its handshake had finished on the successor. Neither segment acknowledged more than the SYN. The client was behind the WAN, and got all its bytes and no reset. | **Open**, and now a [known exception](../../docs/reference/promises.md#known-exceptions). The unheard gateway had answered the first SYN, and the successor the second. Nothing tells the first that it has lost, so its half-open socket goes on. The first of the two segments came just when it would repeat its SYN-ACK; the evidence has no flags. The judge allows that only to a gateway that is cut off or frozen, and was not changed. |
| 30 | `freezes` | P6 | **The timestamp fell by 365 ms** at one change of sender, in a rebalance, so the source's last stamp was 1.9 s ahead of the target's clock. The client was a slow reader behind the WAN, whose gateway had been frozen 16 s before. It lost nothing. | **Open**, and now a known exception. Probably finding 10 again: the dump only estimates how far pacing has put a stamp ahead. In runs to measure that, sockets' own stamps led by up to 473 ms in `freezes`, and 65 ms in `gateways`. None reached 1.9 s, so this is inferred. |
| 31 | `patching`, `target-dies`, `slow-handshakes` | P5 | **p99 was 215, 203 and 346 ms**, beside controls of 15, 31 and 12. Those that moved and those that did not were about as late. | **Probably the host; not settled.** In the first two, every late delivery was due while the lab was killing a gateway, at the run's highest load, with a sixth lab on the same cores. In the third, all were due within 400 ms, and the audit's own timer was up to 167 ms late. |

To diagnose finding 31, those three rounds were run on this build and on f3e741a, which has the old poller and pace. Those runs do not replace the failures.

| worst p99 in ms, of three rounds | f3e741a | e46d860 |
|---|---:|---:|
| one build at a time, with seeds 1, 2 and 3 | 17, 22, 23 | 24, 22, 14 |
| both at once, so that six labs burst together on 16 cores; one run | 123 | **219**, and two rounds failed |

In that last run the audit's own timer was up to 113 ms late for this build, and 23 for the other. So it does not show that this build is slower when processors are short, nor rule that out.

- **Wrong bytes, lost messages, resets that no death explains, or a wrong "can be powered off":** none.
- **Stall:** p99 was at most 181 ms in the other 13 timed rounds. In five, the group that moved was empty and `NOT JUDGED`.
- **The proxy:** all six rounds passed, with 106,115 changes of sender and 240,102 `MSG`s. In its drains, p99 was 35 ms.

### Found while the last nine rounds were written

| | promise | what happened | status |
|---|---|---|---|
| 32 | F12 | **Worse than a plain load balancer:** one `ip address del` of a VIP silenced a gateway's clients, and its share of new ones, for good. `status` said `serving`, and nothing was logged. | Fixed in 8c004da: the agent puts it back. `lost-vips` fails without that. While no agent runs, nothing does. |
| 33 | C3, P2 | `relay move` exited 0 with `"remaining": 0`, and four connections followed within 200 ms. The proxy had kept them for a backend that took 2 s. | Fixed ([W18](../bugs/W18-a-move-that-moved-nothing.md)). The audit's backend publishes one item at a time again, which is what made it slow. |
| 34 | X2 | The proxy sent a channel's message after the reply that unsubscribed its client: twice in 52,471. | Fixed ([L6](../bugs/L6-places-in-the-log.md)). The proxy has the same judge as Tidewater again. |
| 35 | X4 | A gateway that cannot reach the proxy's backend still gets new clients, and answers 502. A balancer that checks health by HTTP would go round it. | **Open**, as finding 21 is, which still holds: 18 of 100 new clients were refused 16 s after a gateway's only worker died. |

Two other guesses cost no client anything: an agent that alone was stopped, while 20,000 connections came and went, and the link `relay-hold` being set down or deleted.
Once, on a busy host, `ss` took so long that `proxy-crashes` struck a gateway after its drain had ended, and failed for that. `worker-crashes` has the same script.

## The run at 4681f51

`make audit AUDIT='-parallel 7 -seed 614776155'`, once, at 4681f51, in 9 minutes, by someone who wrote neither Relay nor the audit. The seed was drawn at random.
The test suite ran beside it, and the load average was between 48 and 105 on 32 cores. **61 of 65 rounds passed.** The table says what was learnt afterwards.
It had 270,365 connections, 14.4 million segments, 308,873 changes of sender and 5.2 million `MSG`s. Deaths cost 7,712 connections on their victims, and 145 that were last heard from a moving source.

| | round | promise | what happened | cause |
|---|---|---|---|---|
| 26 | `long-freeze` | P4 | **Two clients were reset** by their own gateway, 16 and 51 s after a freeze of 55 s had ended. Both were behind the WAN, had dialled a second before the freeze, and had received no data. | [Fixed](../decisions/half-open-connections.md). The gateway never got the handshake's last ACK, and its kernel gave up after 63 s while the client was backing off. Plain Linux does the same. A listener now waits 247 s. |
| 27 | `old-clients` | F1 | **Two clients had not got all of their echo** 40 s after the load ended. Both were behind the WAN, with neither timestamps nor SACK. Their gateways were still sending. | [The audit was wrong](../decisions/half-open-connections.md#two-clients-that-crawled). It turned window scaling off between their SYNs and SYN-ACKs, so they took a window of 63 KiB for 63 bytes. It now changes a setting only while no handshake is under way. |
| 28 | `successors-fail` | none | No capture saw one connection. It lasted 84 ms, and its bytes were right. | The audit's own gap. It began to open its capture on a rebooted gateway once `restart` had returned, which on that busy host took 0.4 s, and the gateway was already serving. It now begins as soon as the link exists. |
| 24 | `overloaded-link` | C1, C3, F1, P2, P4 | One drain was killed after a minute, and the other took 50 s. **53 clients hung**, all from the first one's gateway. P2 failed 71 times, each for a move from that gateway after its command was killed. **Two resets** were on the wire, and clients that had all their bytes ignored them. | [Fixed](../decisions/slow-links.md). With no drain the same clients all finished, so it was Relay's doing: handoffs aborted while the link was still carrying their snapshots, and sent them again. The resets answered segments that a target had forged for a socket which had just ended. The drains now take under 15 s. |

- **Wrong bytes or lost messages:** none.
- **Resets:** the two of finding 26, and the two that were ignored.
- **A second sender:** no old sender spoke again after a new one. The 71 look like the killed drain going on, as D5 says it does.
- **A wrong "can be powered off":** none.
- **Stall:** p99 was at most 162 ms in the 15 timed rounds. In five, the group that moved was empty and `NOT JUDGED`.

Against the requirements and promises.md, no round covers the epoch (P9), the scale (P10), or what is [listed below](../../lab/audit/README.md#what-it-cannot-see). These are not in the list of promises at all:
`relay-proxy` (added since), the fan-out module apart from Tidewater, the limits on unfinished TCP handshakes, that a gateway without the store sends no reset, and `--wait-for-all`.

## The run at 0d48436

`make audit AUDIT='-seed 775211634 -parallel 6'`, once, at 0d48436, in under 6 minutes, by someone who wrote neither Relay nor the audit. It follows the
fix to reads at an urgent byte (d630e57). The seed was drawn at random, and the test suite had ended. The load average was between 7 and 56 on 32 cores.
**All 33 rounds passed.** It had 128,024 connections, 7.1 million segments, 313,913 changes of sender and 2.4 million
`MSG`s. Deaths cost 3,621 connections on their victims, and 92 that were last heard from a moving source.

| p99 stall in ms | control | moved | unmoved | the audit's timer, at its latest |
|---|---:|---:|---:|---:|
| `slow-handshakes` | 4 | 22 | 21 | 19 |
| `target-dies` | 6 | 19 | 9 | 8 |
| `paused-worker` | 8 | 18 | 10 | 4 |
| `stragglers` | 3 | `NOT JUDGED` | 17 | 11 |
| `patching` | 6 | 16 | 13 | 6 |
| `commands` | 5 | 15 | 11 | 8 |
| `roll` | 10 | 14 | 11 | 13 |
| `restarts` | 24 | `NOT JUDGED` | 11 | 5 |
| `balancing` | 18 | 11 | 3 | 2 |
| `controls` | 15 | 7 | 7 | 1 |

The longest stall was 41 ms. **Two groups were `NOT JUDGED`**, both for being empty: in `stragglers` (finding 13), and in `restarts`, where nothing moves
while it is timed. The run's last line does not count empty groups. ddd6fe6, which names them, loosened nothing: they passed before, as 0 s.

The audit sends no urgent byte, so that fix was read and probed apart: 256 socket states, three times, under a stream of signals. Its loop never spun,
and it retries only calls that returned no data. With fewer bytes queued than a raised `SO_RCVLOWAT`, the false `EAGAIN` still gets through, so that read waits for more.

## The run at c11a1f7

`make audit AUDIT='-seed 636618929 -parallel 6'`, once, at c11a1f7, in under 6 minutes, by someone who wrote neither Relay nor the audit. The seed was
drawn at random. The 32 cores had no other work, though the six labs kept the load average between 18 and 46.
**All 33 rounds passed, and none said `NOT JUDGED`.** It had 128,128 connections, 7.2 million segments, 292,879 changes of sender and 2.4 million
`MSG`s. Deaths cost 3,417 connections on their victims, and 62 that were last heard from a moving source.

| p99 stall in ms | control | moved | unmoved | the audit's timer, at its latest |
|---|---:|---:|---:|---:|
| `slow-handshakes` | 3 | 98 | 102 | 81 |
| `paused-worker` | 4 | 73 | 93 | 29 |
| `commands` | 8 | 73 | 66 | 53 |
| `target-dies` | 88 | 70 | 49 | 21 |
| `balancing` | 8 | 48 | 34 | 13 |
| `roll` | 5 | 28 | 18 | 11 |
| `patching` | 6 | 24 | 27 | 29 |
| `controls` | 121 | 8 | 6 | 7 |
| `restarts` | 120 | none move | 12 | 4 |
| `stragglers` | 9 | finding 13 | 8 | 7 |

The longest stall outside a control was 146 ms. The rounds of findings 7, 10, 11 and 12 all passed, 11's under its new rule.

## The run at 4ca7957

`make audit AUDIT='-seed 361958 -parallel 6'`, once, at 4ca7957, in 7 minutes, on 32 cores that other work kept busy.
**29 of 33 rounds passed.** The other four are findings 7, 10, 11 and 12. It had 142,464 connections, 8.2 million segments and 2.8 million
`MSG`s. Rolls cut a gateway's power some fifty times, which cost no connection. Deaths cost 3,710 on their victims, and 69 that were last heard
from a moving source.

| p99 stall in ms | control | moved | unmoved |
|---|---:|---:|---:|
| `patching` | 171 | **1,803** | **1,723** |
| `commands` | 78 | 121 | 147 |
| `target-dies` | 48 | 49 | 57 |
| `roll` | 10 | 25 | 21 |
| the other six that are timed, at worst | 14 | 23 | 25 |
