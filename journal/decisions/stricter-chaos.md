# Chaos, made strict again

[Several of its rules had been eased](../reviews/changed-tests-3.md), and it had blind spots. The host had 32 cores and a load of 17 to 130 throughout.

## What changed

| | before | now |
|---|---|---|
| stalls | the suite ignored `prompt-recovery` | it fails on it, and must catch the planted `stuck-bucket`. A thread on each core measures the machine's delay, and twice that is allowed |
| half of the load | a client and its stand-in both counted | a stand-in counts only after the other's last delivery, and never if that one lived |
| targets | one was killed, often after the drain had ended, and booted in 10 s | also hung, bare and full ones; and one that dies after a commit and stays off, at the default grace period. Each gets one drain |
| crashes | not looked for | `no-crash` counts processes before each fault, and reads the logs |
| a gap in sequence numbers | any size | it must be resent, and behind a queue is 64 KiB at most |
| a leap of a clock | needed no fault | needs a fault, or a reboot |
| no route | faults within 6 s; a pause counted | they overlap; or, with BGP, the trail shows that the fronts fell silent |
| a sender that is cut off | any fault of its | only a cut, while the router had it |
| a gate that cannot be read | lacked the bucket | breaks `witnessed`, unless its gateway has just been off |
| a restarted member of the store | waited out any cut between members | 4 s at most, and not for a cut of its own |
| `early-activation` | lost one vote in two | one in four |
| `no-fence` | each freeze was 20 ms longer | no longer. The short run then caught it once in four, so it runs under `pause-source`, as `no-freeze` does |
| false deaths in the simulation | a floor of 14 in 1,000 | 190, from a quarter more schedules with weather of their own. The old seeds are unchanged. 25,000 passed, with 38,296 |
| healing a node | also healed its link to a frozen or partitioned one | chaos lists its cuts, and heals with `heal-except` |
| back from death | never | `long-freeze-gateway` has done so since that fix, and `bury-gateway` always does |

The five new faults have labs of their own in the suite, so `TestEveryKindOfFaultOnce` keeps its 34.

## What it found

- **[H1c](../bugs/H1c-full-of-local-connections.md),** at the first `full-target`. Fixed.
- **The bound on stalls was wrong, and was widened once.** Four visitors waited 15 to 33 s. The three that were reported had dialled during a hold of 3.4 s, and then lost their first
  data with every front. Each wait was 5 or 11 times its own connect. That fits a TCP that takes the hold for the round trip: a probe after twice that, and timeouts of three and six times.
  So one loss may now cost five times a stall that has just ended. This is inferred from the times; three runs that were aimed at it did not bring it back. A stall's report now lists its packets.
  [A review](../reviews/restored-tests.md#review) measured TCP, and cut that to three times.
- **The capture misread a gate's [challenge](../bugs/S12-a-strangers-acks.md).** That has no timestamp, which counted as 0, and a frame longer than its packet. One old byte with no timestamp is now exempt from that one rule.
- **[K19](../bugs/K19-a-delayed-handshake.md),** once, with four times the suite's visitors. Chaos still reports it, and the suite could meet it.

## Runs

Unless it says otherwise, each is `--connections 200 --churn 10 --round 2s --grace 10s`.

| seed | faults | result |
|---|---|---|
| 1, before any change | 34; 12 with routers; 3 `long-freeze-gateway` | passed |
| 1 | 4 of the new kinds; 37 kinds | passed |
| 2 | `lose-target`, `full-target` | **failed:** H1c |
| 1 | 38 kinds | **failed:** the bound on stalls |
| 3, `--churn 40` | 25 | **failed:** K19 |
| 4 and 5, `--churn 40` | 20 and 30 | passed |
| 1 | 39 kinds, in a run of the suite that was stopped after four tests | passed |
| 1, with the bound widened | 34 kinds; 12 with routers | passed |
| the suite | | **failed** with routers: the challenge. The rest passed |
| 1, with the last judge | 12 with routers, twice | passed |
| the suite | | passed |
| 7, `--connections 60 --churn 0` | 3, and SIGABRT to a store by hand | `no-crash` broke, as it should |
| 810101, `--connections 300 --routers 2 --firewall`, default rounds and grace | 50 | passed |
| 810102 | 39 kinds | passed; 65% of the load arrived, the least of any run |
| the suite, again | | passed |
| 810103, `--connections 300`, default rounds and grace | 50 | passed |

By hand, `no-fence` was caught three times of three under `pause-source`, `early-activation` three of three, and `stuck-bucket` once of once.

## Ten seeds at once

At 39ca8ec, each with `--faults 100 --connections 300 --churn 10 --routers 2 --firewall`, at a load of about 140. Seven passed and three failed. None was run again.

| seed | handoffs | result |
|---|---|---|
| 360601 | 25,991 | passed |
| 360602 | 23,641 | passed |
| 360603 | 27,206 | passed |
| 360604 | 24,996 | passed |
| 360605 | 26,739 | **failed:** `prompt-recovery`, [a cut that the judge could not see](../bugs/cut-from-a-front.md) |
| 360606 | 44,252 | **failed:** `fail-static` and `all-or-nothing`, [T4](../bugs/T4-a-drained-gateway-is-buried.md) |
| 360607 | 19,373 | passed |
| 360608 | 23,395 | passed |
| 360609 | 23,878 | **failed:** `all-or-nothing`, [T3](../bugs/T3-a-syn-just-before-its-bucket.md) |
| 360610 | 27,595 | passed |

## Not done

- The measured delay was 0.0 s in every report that we read, since the scheduler favours a thread that sleeps. So only table cases have used the allowance.
- `full-target` fills a worker with real connections, from its own host. No fault lowers a worker's limit on descriptors, which this host refuses.
- A stall that ends in the loss of the connection is still not bounded. There is no keepalived, three-host or proxy shape.
