# A move is good only once its target has accounted for it

**The problem.** [Receipts](receipts.md) inferred success from a timer, from one read or write, and from an agent that knew of no loss. Scripts showed each with exit 0:

| the target's release | cut off before | now, in one run each |
|---|---|---|
| closes after 2 s, untouched ([R1](../bugs/R1-a-timer-said-served.md)) | 1,000 of 1,000 | 8, and exit 1 |
| closes, and then fails ([R2](../bugs/R2-closing-first-hid-a-loss.md)) | 500 of 500 | 8, and exit 1 |
| says goodbye ([R3](../bugs/R3-a-goodbye-counted-as-serving.md)) | 500 of 500 | 9, and exit 1 |
| exits while its agent restarts ([R4](../bugs/R4-a-new-agents-blank-answer.md)) | 8 of 20 | 8, and exit 1 |

**The design.** The source has one record for each handoff or transfer, and the target one delivery. The source asks by ID until the delivery's trial is over, and one function judges the answer for drains, moves, loans, the giving back and `Retire`.
The target's separate lists of arrivals and of missing workers are gone, and so is the drain's list of who had cut clients off.

| choice | what lost, and why |
|---|---|
| the first batch is held for its trial | To wait only at the end costs a small drain the same second and a large one nothing, but a release that fails after 200 ms has every client by then. Holding also leaves the rest on the source as a control group, in the very same second |
| every operation has its own trial | To remember that the same workers had passed would spare a run of drains a second each. But a server also goes bad by a reload or by what it depends on. Only the 5 s moves of one loan share a trial, or a slow one would never end |
| the question is a call that older agents already answer | A new message would have had to wait for the fleet's version to rise. An older agent gives no findings, and is judged by its receipt and its last loss, a second later |
| a new agent is sent the flows | Counts kept by each worker would be exact, but workers of the last release and in other languages have none |
| the source counts every end, the target only what its server ends first | Counting alike on both sides needs a word from the source's worker, which in an upgrade is the older one. This way an error always excuses |
| each end weighs as much as its last second | A plain rate lets a few health checks a second excuse the loss of every lasting client |
| a tenth is tolerated, and three times the source's share; then a chance under 1 in 2,000 | These are judgement, and were not tuned. Four of four is the least that fails |
| a close is excused during a `Stay`, for a pair, and if the connection came with a backlog | The first is how a server says that it means it. The last is a download that the move itself has all but finished, which happens to all of them at once and to none on the source |
| a handler that only waits on `Moving` is watched for 3 s, and then passes | It looks the same as one whose look-up takes longer. To fail it would fail every server that pushes to quiet clients |
| a bar is lifted by new workers only once | A release that exits is replaced by its supervisor, and would be fed a batch each time |

**Wrong guesses.**
- A bar first stopped stragglers too. The simulation found in 1 schedule of 300 that a worker which merely crashed left them on their holder for good. They are now tried at intervals that double.
- A record whose connections had all ended was closed before it had shut the window, so `Retire` fed 500 of 500 clients to a release that panics. The script of [V5e](../bugs/V5e-feeding-a-bad-release.md) caught it.
- `relay status` at first named every trial as what a drain was waiting for, and a test's hook took that line for one more drain. A wait is now named once it has outlasted any trial.
- Only the first batch was waited for, since a bad release would end that too. A tester gave a small service a bad release beside a large one: the first batch had none of its clients, and all 12 were cut off with exit 0.
  To try each port would still miss one bad worker or a rare state, so a command now waits for its last trial too (`TestADrainWaitsForItsLastTrial`, `TestLaterHandoffsAreWatchedTooThoughTheyHoldNothingUp`).
- The source's share was first counted by whole seconds, against the most connections in each, and compounded. A source that emptied early in a second so seemed to end a fifth of what it did, and a healthy service with short connections failed its drain, in the second run of that test.
  The time that connections are open is now summed as it passes, and the allowance adds up instead (`TestASourceRemembersItsTurnoverOnceItIsEmpty`).
- Three more fields on each `Conn` put an idle connection over 1 KiB. They fit in the socket's padding.

**Cost.** Each drain, move, loan and `Retire` that moves a connection takes a second longer for its first trial, or three, and a command or `Retire` as long again for its last. With only the first, on a busy machine, 3,000 quiet clients drained in 1.4 s if their handlers read, 3.9 s if they only waited on `Moving`, and 7.5 s if they first slept for 1.5 s. A test of a hundred drains went from 52 s to 131 s. Under `--deadline` nothing is held.
A crashed port's new clients wait for the trial of the other ports' clients: a tester's worst connect went from 2.1 s to 3.1 s, or to between 5.1 and 7.1 s if those handlers only wait. It was kept, since connections come before time.

**What is left.**
- A release that reads or writes, and ends its clients more than a second later, passes. So does one that says goodbye to three clients or fewer, or on a port where a quarter of all connections end each second.
- Only workers that send `Closing` are judged by what they drop.
- A drain still exits 0, with `unconfirmed`, if a target's host goes down. [R4b](../bugs/R4b-a-commit-that-nobody-acknowledged.md) says why.
