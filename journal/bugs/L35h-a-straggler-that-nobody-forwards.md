# L35h: a straggler that nobody forwards

**Found by:** the simulation: five of 333,333 fresh schedules of `TestGroups`.

**How it showed.** A new client was reset (seeds 576460752310572180 and 1729382256917279658). Or a gateway kept one straggler for ever, so that its drain never ended (576460752310469908, 576460752310576374, 576460752310743018).

**Cause.** A worker can report a pair after its bucket has left, with one socket that has ended. The holder pinned that socket's tuple so that the pair could move, though the owner does not forward it.
Only the agent's memory told it from a real straggler's.

- [A seal](reserved-tuples.md) kept SYNs out. After a restart the next follow-up replaced that, a stale front's SYN was answered, and the owner reset the client.
- Once closed, the tuple waited for a follow-up. But no owner recalls what it does not list. If the bucket moved on, and its last owner booted, the holder never found it again.

**Fix.** Such a tuple gets no route at all, and so needs no seal. Its packets follow the bucket to the owner, and a new agent finds nothing to misread. It is in no list of stragglers, and is forgotten once it is closed.
If a latecomer opens it, it becomes an ordinary straggler.

**Not built.** Marking the route for the next agent would need a spare bit in every kind of route, and an abort would still let held SYNs in. Having the owner list the tuple fails if it has a client there, as in the second seed.

**Tests.** `TestATupleThatItsOwnerDoesNotForwardGetsNoRouteAndIsNotNamed`, `TestATupleThatItsOwnerDoesNotForwardEndsWithoutAFollowUp`, and the seeds in `TestSeedsThatHaveFailed`.
`TestAGroupWithAnEndedLegIsPlacedThoughItsBucketLeftBeforeItWasReported` wanted the seal, and now wants no route.

**Cost.** None known. No message has changed.
