# Documents that disagreed

A model that listed the promises at 63ae1b46 found 16 places where two documents disagreed, and 33 where a page made an exception to a promise.
Another checked each against today's pages and this journal. It read the code only where a verdict says so, and ran nothing. "Open" means that the README's known issues have it.

| contradiction | verdict |
|---|---|
| the list of promises had breaks that the README lacked | That column has gone. Of the four named, V60 and V34 are fixed; V38, V31 and V14 are open |
| a target's death after its vote: a broken promise, or by design | One place now: what no design can prevent (X13) |
| successors after a wipe | Only `liveness.md` gives the rule. H12 is open |
| successors while the store is down | All agree: none |
| whether a front with no daemon learns of successors | All agree: from another front |
| packets that are held for a dead agent | Kept. `datapath.md` now says how. K17c is open |
| a gateway that has just booted refuses, or drops | All agree: it drops. T3b is open |
| when an old disk loses writes | All agree. V52 is open |
| a drain gives up after 35, 90 or 280 s | The code has all three. `operating.md` now has the last, and H2b the second. The 90 s also apply to a gateway that a wiped store misses |
| whether a plain reboot ends connections | All agree: it drains first. V14 is open |
| how to go back after an upgrade | One procedure now |
| a proxy's stop has no limit, or 90 s | It has none, in a shutdown too: X45c |
| a daemon retakes first place only with tcx | By the code, it does so without too, and exits if detached. `kernels.md` now says so |
| taking a stopped service's port | Fixed (V24) |
| the list's last column was stale | It has gone |
| S15f: fixed, or open | No document now calls it open |

| exception | verdict |
|---|---|
| 200 ms needs spare CPU | Open (V38) |
| nor holds after repeated aborts, or with a stopped target | The first is open (V38), the second fixed (H2f) |
| nor behind a full link | Open (V38). `limits.md` now says that it is |
| a target dies after its vote | [A limit](what-cannot-be-fixed.md) (X13) |
| a second gateway's SYN-ACK | From a queue, a limit (K15). After two failovers, fixed (K19d) |
| a dead gateway sends after a hidden pause, or by old packets | W42b and X12b are fixed. V57 is open |
| a cut in which ARP fails too | Gone: neighbours now outlast a cut |
| a serving gateway with no witness is declared dead | A limit (K14), though its 3% is not shown to be one |
| a node joins safely only while every daemon runs | Fixed (H61, H64) |
| the 15 s need the store and a front's daemon | A stated condition. After a wipe, open (H12) |
| new clients of a gateway that has booted, or has hung workers | Open (T3b, V16) |
| a reset may be dropped | Open (H30b) |
| a crashed worker's sockets hold a drain | Open (K20) |
| a drain gives up handshakes, and a flood delays it | Open (K19, S16b) |
| a drain exits 0 beside a front that seems off, or a connection to the host's own VIP | The first is open (V31). **The second is only among the limits** |
| a boot undoes a drain if the store is lost | Fixed (W68b) |
| `move` exits 0 beside handshakes | Open (W18b) |
| a roll fills a host between two reboots | Fixed (W61b). Without `--reboots`, open (V15) |
| a wrong setting keeps a reboot from draining | Fixed (W69b), while [an agent can run](what-cannot-be-fixed.md#w69c-a-host-on-which-no-agent-can-run) |
| a drain says falsely that clients were cut off | H50 is fixed, and H50b open |
| a crash, or an exit without `Retire`, loses input | The first is by design, the second fixed (L8d) |
| Tidewater drops a closed client's `PUB`s | Fixed (L35) |
| a cut from the backend, or a failed call, closes a client | The first is fixed (L37b). A call that may have been acted on still ends in 1011 |
| one slow `OPEN` spoils a restart | Fixed (W74b). V19 is open |
| a channel begins early or ends late | Fixed (L6e, W72b). V54b is open |
| a restarted log forgets IDs | Fixed (W73) |
| a log on an old disk, or one that does not sync | The first is a limit (L3), the second fixed (L2b) |
| stores whose disks are not checked | Open (V52) |
| a wiped store forgets balancing, drains and a stopped roll | The nodes now remember the first two. **That the roll patches every host again is only among the limits** |
| two members of three wait for the third | Open (V25) |
| workers of 0.1.0, and no upgrade tried | Gone: such a fleet goes to 63ae1b46 first, and the upgrade from there is tested |
| what a hostile worker can do | V24 and V44 are fixed, but for two users together. S7b is open |
| full gateways and many gateways never ran together | Still so, under "Not tried" |

One more was found on the way. P39 left out that a gateway with no worker gives its buckets away, which the requirements allow and `operating.md` describes.
