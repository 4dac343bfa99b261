# V64, V65, V67, V68: checks that nothing ran, or that could not fail

**Found by:** a reading of the repository at 63ae1b46.

| gap | now |
|---|---|
| CI ran 5,000 schedules, and no `make sim` | It runs `make sim` with 50,000. Its seeds are fixed, so it cannot fail by chance. |
| The fuzzers ran only on their seeds | `make fuzz`. CI gives each 3,000 inputs. It counts inputs, so a slow host tries as many. |
| Nothing checked 60,000 in 30 s, cooling or the 200 ms | `make test-timed`, which also runs two rounds of the audit. It joins CI once it has passed 20 times running. |
| Chaos did not judge a stall that ended in a loss | It is judged until the death that explains the loss. 300 faults broke no such bound. |
| A wiped store's drain had no deadline; stand-ins eased chaos's floor | Both had been restored. |
| The upgrade tests had no real release | They build 10ca791 and 63ae1b46. They skip in a checkout without that history. |

Chaos's [other excuses](../reviews/changed-tests-3.md) and the bench's lighter load are as they were.

## What the first runs found

**Fuzzing,** ten minutes each, on the time that a busy host had to spare: 17 of 19 passed, and the other two were themselves wrong. `FuzzParsers` failed four times over.
It predated closed ports, the trimming of padding, the rewriting of SYNs, and a front's answer to a packet that is too big. It now opens the packet's port and allows for padding. Of a SYN it compares only the addresses, ports and numbers, and it passes over port 0.
`FuzzABatchNeverPanics` was reported as hung, on an input that passes. We blamed starvation until it came again: a shorter input had panicked in another goroutine. The test's archive gave an empty page, which `Archive` forbids.

**The audit,** seed 271901 at 20b87cd3, five rounds at a time on 11 cores at a load of 100 to 200: 17 of 120 rounds failed.

| rounds | cause |
|---|---|
| ten | Only the 200 ms, which so busy a host cannot judge. |
| `idle-fleet` | F3d. |
| `edge-deadlines` | X40; and the judge of P2, which gave a change of sender the first command that fitted, and so had none left for the next. It now reassigns, and still wants a command for each. |
| `eviction`, `notice`, `notice-whole-hosts` | A starved client that had been reset met the audit's own write deadline, which was taken for a hang. One capture also dropped packets. |
| `flood-forgets`, `flood-holds-back` | S16b: the drains took over a minute. With more cores both passed, in 24 and 26 s, where 63ae1b46 took 14. In a second pair the two builds took 23 and 28 s. A profile had 16% of the agent's time in `tendOpenings`, which 63ae1b46 lacks. |

**A short audit for CI.** We tried `agent-crashes`, `proxy-agents` and `edge-agents`, which judge no stall, at 9481d928 on a busy host. They take 150 s. Twelve runs passed, and the thirteenth broke P2: one connection changed hands with no command running.
We first blamed W18b, but the move had counted no handshake. The logs show that it had gone round a target whose agent was down, which then took those buckets back. That is X30b. While it is open, these rounds cannot join CI.
