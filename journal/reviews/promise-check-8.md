# The eighth repeat of the promise check

Someone who wrote none of Relay held it to [the list of promises](../../docs/reference/promise-list.md). Each run was made once, one after another, and the seeds were drawn at random. Other work shared the 32 cores.

| program | commit | seed | load average | minutes | held | connections | changes of sender |
|---|---|---|---|---:|---|---:|---:|
| the list's checker, 4 at once | 4bd8e0c | 537544809 | 60 to 99 | 9 | 30 of 31 | 65,891 | 15,001 |
| the audit, 6 at once | c748765 | 259742125 | 33 to 165 | 19 | 104 of 105 | 434,062 | 450,871 |
| the reproductions of the first H bugs | a17e90f | | 7 to 28 | 3 | 36 of 36 | | |

No run saw a wrong or lost byte, a second sender, a connection that broke with no death, or a wrong "can be powered off". **No new bug was found.**
The p99 stall of the moved was 39 to 112 ms in the checker, and 29 to 175 ms in the audit's 14 rounds that timed them.

The second commit adds the fixes for W31e and W31f. Only the last run had those for H2f, X12b, W3c, K14, K20, L8d and L2b.
So `target-dies-in-handoff`, with 175 ms, passed without H2f's fix, and says nothing of it.

## Relay's faults, both known

**W18b** (P37, P39) failed the audit's `one-store`. A `rebalance` exited 0 with `remaining: 0`, and 0.8 s later one connection left gw4, which no running command named. It lost nothing.
That agent's log names this very client as a straggler whose TLS handshake is not finished, and then says that the move finished.

**S16b** (P97). The drain in `flood-holds-back` took 24.4 s. The round allows 30, so it counts as held above, but the promise is broken.

## The checker's fault

In `workers`, three new clients waited 2.1 to 2.7 s (P23). The checker stops a worker, lists its sockets, and only then kills it. That took 3.0 s, [as it did before](promise-check-6-review.md).
All three connected after the stop, and were answered within 8 ms of the kill. That the kernel had queued them for the stopped worker is inferred from those times. The round stands as failed, and the judge was not changed.

## Not traced

The audit's `flood-forgets` passed, but its drain aborted 47 handoffs, passed over a healthy target, and took 25 s. It stops the source's echo workers on purpose, after a flood that made it forget 527,589 handshakes.
That resembles S16b and X16b, but a round that passes keeps no logs.
