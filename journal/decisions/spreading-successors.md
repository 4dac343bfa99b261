# Spreading successors

**The problem.** Successors were the next four by name. With 170 of 500 lost, four gateways got 43 times their share. They were so few because each inheritance failed if any other had come since its census,
so n successors could read n²/2 censuses, of 4.2 MB each at a million buckets.

**What we built.** The members alone give each bucket one successor, by rendezvous hash. Every inheritance already demands unchanged members, so two such shares cannot overlap, and need not exclude each other.
All else still does: a party to a handoff, a stand-in for an absent agent, an adoption after a wipe, and every inheritance while agents of 63ae1b46 may be running.

| option | |
|---|---|
| hash among those whose agents are in touch | That is not among the members, so two censuses could give one bucket to two gateways. Four stand-ins take an absent agent's share instead. |
| bucket modulo the survivors | When the members change half way, those that have had their share get a second. |
| all survivors for every death | One death in 500 would cost 499 censuses, 2 GB by arithmetic, where it cost about ten. |
| **16 successors for each gateway that is down** | Chosen. That is every survivor in a fleet of 17, or once 6% are lost. One death adds 6% to each. They read 16 at a time, a quarter of a second apart, and so again at the death. |
| read only the failed gateways' holdings | Not built. A living gateway's stragglers, and any claim that beats a failed one, are in the living gateway's holdings, so it needs new records. For a third of a fleet it would save two thirds. |

With 17 of 50 lost, the placement code gives no survivor over 1.6 times its share, where the mean is 1.52. With 170 of 500 and 2^20 buckets the fullest has 1.56. **No large fleet was run.** For 170 of 500, the turns take 5 s, and each of 330 survivors reads two or three censuses,
3 to 4 GB in all. Whether a store bears that in 15 s is open.

## More than 12 gateways that go with the store (H12)

Nobody knew whose a packet was, so each skipped gateway got a copy, and a gate makes 16 at most. But the fronts know where they steered each bucket. The front that skips them now stores that, and that gateway gets the first copy.
Past 12, a straggler on another skipped gateway may get none until its agent is back. A front that has rebooted has no table, and still skips no more than 12.
