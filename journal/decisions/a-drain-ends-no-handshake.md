# A drain ends no handshake unless it was given a limit

**Closes** K19 and K60b. It restates P97, which now holds only for a drain that has a limit. S16b and K17b stay open.

## The problem

A drain gave a handshake that could not move 10 s, or 15 s for TLS, and then ended it and exited 0. A client behind a cut looks just like a stranger who never finishes.
[Earlier fixes](../bugs/K19-a-delayed-handshake.md) each excused one more fault that a gateway can see: a pause, a full link, a lapsed lease. A cut beyond the fronts cannot be seen, so no such fix could end the bug.
The promises now have an order, in which connections come before time. So the drain need not tell the two apart: it waits, unless the operator has said how long it may take.

## The design

- The drain alone decides when the time is up (`daemon/drain/handshakes.go`). It tells the core, and the core tells the workers in each `Yield`.
- With no limit, the core keeps a half-open socket or a cookie for its whole life. A bucket also remembers the handshakes that it has forgotten, and its latecomers are awaited until those die.
- A worker says which handshakes it closes, since a closed socket may move instead of ending, and the agent could not count it.
- The watchdog does not count the wait for handshakes as a stall, for up to five minutes.
- The three excuses are deleted: `Excuse`, `delayedHere` and `failover_outage.go`. `HeldUp` stays, for `relaytls` exports it, and a worker's exit and a stalled page still go by it.

## The options

These were judged by reading, and none was built.

| option | why not |
|---|---|
| With a time limit, wait for a flood's TCP handshakes until its end too | A bucket's real stragglers cannot follow it while its latecomers are awaited. They would all have to move in the last seconds before the power goes off. So those keep their 10 s, and P97 keeps its number |
| Keep every cookie in the ledger for two minutes | Moves and failover would change too, and a flood would fill the ledger twelve times as easily |
| Remember only when a bucket's last forgotten handshake dies | One slow client that finished after 11 s would hold up a drain for two minutes. So a bucket names up to 32, and strikes off those that finish |
| Give a roll a `--deadline` by default | That also changes its pace, and turns off its watchdog. Its drains say that they are unattended instead, as a shutdown's do |
| Send `unhurried` in a drain with no limit, for the workers of 0.2.0 | They would no longer pass on a client that has sent nothing, which would then be closed after two minutes |

## What it costs

- Anybody can make a drain with no limit take two minutes, or four with a flood. Its other clients move as fast as before, except the stragglers of a bucket that has forgotten a handshake.
- K17b grows from 10 s to two minutes, if there is no limit. A new agent cannot know which cookies are out, so the same holds for any such drain within two minutes of its start, on a host that has ever sent one.
- A drain that has a limit, and a worker's exit, no longer give a handshake more time for a fault.
- S16b is unchanged: ending 100,000 handshakes still takes seconds of its own.

## Measured

These ran on three cores of a busy host.

| case | result |
|---|---|
| 10,476 forged SYNs and 12 real clients, all with cookies; no limit; the real ones answer after 58 s | exit 0 after 108 s, and all 12 moved |
| The same flood, with `--deadline 6s` | exit 0 after 4.0 s. It counted the 2,296 that had been forgotten |
| The audit's `flood-holds-back`, with `--evict 1/s` and 300 connections | 40 and 29 s, against 31 and 44 s before this change. The round allows 30 s: that is S16b. A third run, beside the simulation, had not ended after 60 s |
| 4,000 simulated schedules with no limit, and ten minutes to settle | all passed. The committed simulation's drains have a limit |
