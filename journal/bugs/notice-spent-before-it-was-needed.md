# A drain spent its notice before it knew that it would need it

**Found by** a model that tested [the spreading](../decisions/lanes-and-notice.md), and had not written it. Each case ran once on a lab, on four shared cores.

| | 4c1246d1 | spread | without the trigger | fixed |
|---|---|---|---|---|
| 5,000 that move, and 200 on an open port; `--deadline 15s --evict 20/s` | 12.1 s | **exit 1**, 27 left | 12.1 s, with 50 that move | 11.5 s |
| 4,000 with 32 KB of state, over 100 Mbit/s, in a burst; `--deadline 14s` | 12.1 s | **exit 1**, 34 left | 11.8 s, with no burst | 12.0 s |

**Cause.** Both took time for spare on a guess. The first guessed that a drain is over when its buckets have gone, but only then are servers told and connections evicted.
The second guessed that every host moves 3,300 a second. This one moved 350, and gave its first 2 s to the burst.

**Fix.** Time is spare only on evidence.

- A drain with a deadline takes an inventory a quarter of a second after it begins, while it waits for other hosts' warnings. If anything but a handshake is in the way, it goes flat out, as 4c1246d1 did.
  So it does if stragglers stay for one reason at two looks in a row, since a refusal shows only when it is tried.
- It gives way to a burst only once 64 have moved, and while the rest would fit one handoff after another at the mean freeze so far. On a full link that freeze includes the queue, so the guess errs on the safe side.

**Not chosen.** Spreading over what the eviction leaves needs a time for each obstacle, and nobody knows how long a server takes once it is told. Watching only the stragglers finds a lone one halfway through the spreading, on average.

**What it costs.** One connection that cannot move, or one request that has lasted that quarter of a second, loses all the others the gentler pace. The inventory walks every connection once in the agent's loop, which was not measured at a million.

**What is left.** A fault that comes during the spreading meets a drain that would have been over. A target's agent that was killed 4 s into 15 s of notice made it take 10 s. A store that lost its majority then made it exit 1, though it was empty.

**Tests.** `TestADrainLeavesItsNoticeToWhatCannotMove` and `TestASlowHostGivesNoneOfItsNoticeToABurst`.
