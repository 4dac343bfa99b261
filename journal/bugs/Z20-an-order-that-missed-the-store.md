# Z20: an old disk undid a drain whose order had missed the store

**Found by:** a tester, from the limit that [O21b](O21-a-hosts-disk-is-put-back.md) admitted.

**How it showed.** The operator's machine lost the store two seconds into a drain, which exited 0. The host's disk was then put back to a snapshot with a shutdown's order, and its boot filled it again.

**Cause.** The command wrote its order to the store only at its end, tried for half a second, and dropped the error.

**Fix.** It writes the order as soon as the gateway has stopped serving, beside the drain. If no write has succeeded by the end, it tries for 10 s and then exits 1.

| option | verdict |
|---|---|
| Write it before the drain | A front drops the order of a host that it sees serving. |
| Always need the store at the end | It is simpler, but fails a drain that is safe, and one with a deadline could not wait. |
| Have the agent write it with its mode | The agent has the store at that moment, but its first write does not know who has ordered the drain for good. A front would need the same. |

**Tests.** `TestADrainThatLosesTheStoreSucceedsOnlyIfThatHasItsOrder` and `TestADrainsOrderIsStoredBeforeItsEnd`.

**Cost.** One more write for each host of a drain. A drain now fails if the command has no store from the moment that it begins to move buckets, or if the store takes no writes.
