# One planner deals out the lost buckets

**The problem (Z1).** When [84 of 500 gateways lost power unwarned](../measurements/five-hundred-on-separate-machines.md), their buckets had successors only after 40 to 50 s, and 63 had been declared dead after 320 s.
Every survivor read a census of 4 MB and hashed every lost bucket against every survivor, to learn its own share. Its write then failed if any gateway's record had changed, and 84 deaths make 252 changes.
[Taking turns](spreading-successors.md) kept the store alive, and alone set a floor of 6 s. All 40 fronts raced to store each verdict, and each was sent every report eight times a second.

**The choice.** One planner reads one census and writes each share into its successor's holdings, as inherited claims. That needs no new record: the successor's next write fails, and it reads them.
Agents ask a planner for everything else that they read a census for. [The manual](../../docs/design/liveness.md#planners) has the rules.

## What fences a share

| condition | why | without it |
|---|---|---|
| The plan's token is still in `succession`. It is put there only if nobody has inherited since the census, and again with every share | Else a second planner's census could fall between two shares, and its token void only the rest | the simulation fails at seed 253 |
| The records of the successor, and of the bucket's owner and target, are unchanged | An owner that has come back may have cleared its mark, and be resetting | seed 419 |
| If the successor is the owner or the target, its holdings are unchanged too | It may have stored the bucket, and moved it on at the very epoch that it is dealt | seed 4334 |
| In an adoption, no gateway's record has changed | Any gateway may turn out to have had the bucket | not tried |

The study had each share depend on the holdings of all its parties. The old code never depended on a failed owner's, and a filtered owner that keeps writing could then starve its own succession. So we left those out.
etcd allows 128 conditions, so a share has at most 64 parties, and the rest wait for the next plan. That takes two plans when 97 of 100 are lost, and one for 170 of 500.

## Options

| | |
|---|---|
| **No election; each planner waits its turn, and then reads two small keys** | Chosen. A report in the store, which the study would have gone by, shows that a front is running and not that it plans. One of 4c1246d1 does not |
| Only the fronts and 16 agents may ever read a census, by type | Not built. A fleet whose 19 planners are stopped, or of 4c1246d1, would never recover. Any other daemon now acts after 6 s, which also spared all code for upgrades but one key. An agent whose pins were removed still reads one |
| Send a question to the next planner too, after a delay | A planner that is only busy would drag all 19 into reading. It now says at once that it has taken the call, and only silence moves the caller on |
| Each successor gets a run of one gateway's buckets | Fewer conditions, but a successor paces its resets only if it sees the clients of several gateways. Each failed gateway is dealt among 32 of a pool of 16 for each |
| Fill the lightest gateway first | One that has just come back empty would get all of a dead gateway's reconnecting clients. The lightest are chosen, and then share equally |
| A successor publishes its claims, and then asks who holds their connections | Sooner by one question, but a living owner's clients would get no copies if that agent stopped in between. It asks first, once |
| Successors find their shares at their next check | Up to 0.5 s later. The planner names them in one key among the members, which they all watch |

**A successor that stops before it takes its share** was the new risk. The planner goes by a digest of all the untaken shares, and bypasses their successors only when that has not changed for 3 s.
A timer for each would bypass hundreds of healthy agents on a slow store, and so make it slower.

**A roll must cause no census.** Each reboot left empty holdings of a dead incarnation, which only a census would have shown to be empty. The next incarnation now deletes them as it joins.

## Verdicts and evidence

Up to 32 verdicts share a write, each under its own conditions. The first three fronts store them at once, and the others after two rounds.
The study had only the planner store them. But one front may be alone in hearing a gateway again, or in having a ward's word.

The study also had fronts watch the evidence. They still ask eight times a second, but only for the keys written since, and the count of all tells them of a deletion. That sends no more bytes than a watch.
A watch can be behind without knowing it, and the detector takes old evidence for a time in which nobody had a sign of the gateway. So its rules would have had to change. The store still reads the reports from its own memory for each request.

## In a front

A claim no longer waits for the members to be pinned, though a barrier does. The table tells `Telling` of each change, where that compared a million epochs each second, a quarter of a front's CPU in a drain.
The search for fallbacks holds the table's lock for one gateway at a time. **None of this was measured,** since it shows only with many fronts on busy machines.
A drain still polls the fronts' progress, at most 100 ms apart. A watch would wake each of 84 drains for each of 40 reports.

## Figures

`BenchmarkLosingASixth` has real agents and a real store of one member in one process, on four cores of a busy machine, with 2,048 buckets for each gateway. There is no front, so agents plan, and the benchmark gives the verdicts.
For 4c1246d1 it was copied into that tree. The two builds took turns. Times run from the verdict, so those to successors include the 1.45 s that any design must wait.

| 22 of 128 lost | to successors | from the deaths until no bucket is quiet | censuses | the store sent | allocated |
|---|--:|--:|--:|--:|--:|
| 4c1246d1 | 16.6, 17.9, 13.6 s | 11.0, 9.7, 8.6 s | 647, 650, 583 | 938, 953, 835 MB | 28, 28, 24 GB |
| one planner | 2.5, 2.6, 2.6 s | 0.55, 0.53, 0.54 s | 12, 6, 8 | 19, 12, 15 MB | 1.0, 0.8, 0.9 GB |

With 43 of 256, one run took 5.4 and 1.0 s, and 15 censuses. A run of 500 had not ended after 140 s, and we stopped it: on separate machines so many agents and their store take seven cores at rest.
The benchmark has no fronts, so it shows the gain of the planner alone. **The batches of verdicts were not timed by themselves.** By count, 84 verdicts are 6 requests where they were 168, from each of 3 fronts where it was 40.

Dealing a sixth of 2^20 buckets takes 0.27 s and 145 MB for 500 gateways, and 0.77 s and 470 MB for 2,000 (`BenchmarkDealingASixth`). Each survivor used to spend 1.1 to 2.4 s, and 8 to 10.
The floor is the 1.25 s to miss a gateway, the 1.45 s for its proof to run out, and three writes: about 2.8 s from the loss. A lab of 24 gateways, with the first planner among the dead, took 3.5 s in one run.

## Wrong guesses

- We added a guard so that a share could not arrive in the middle of a cession. A bucket in a cession is not owned, so the old code waited already, and the guard came out.
- The first lab of 24 gateways had an ordinary agent deal before any front. It had started 6 s earlier, and its first look at the store fell just after the failure. A later failure now gives the others their turns afresh, once.
- One schedule failed (1729382256910271136), and we took it for the planner's. A dead gateway had joined a wiped store and answered a SYN. The model excuses that of the dead, and had forgotten the death with the store. We changed the model.
- We expected the simulation to find a flaw in letting a returning gateway be dealt a bucket that it has yet to cede. It found none.

## Left

Every agent still hears of every gateway, and pins the members at each failure. In the run of 256, boots included, following and saving the members was 31% of all CPU, and the planners 6%. So a roll's bytes still grow with the square of the fleet, and 2,000 gateways were not tried. [They have been since](a-store-for-thousands.md).
