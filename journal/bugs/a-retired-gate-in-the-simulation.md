# The simulation's agent did not notice a retired gate

**Found by:** schedule 4611686018427392589, which never settled.

Two running gateways were declared dead while the store was being restored. The store was then wiped again, and both rejoined as alive.
A front still barred them, so their gates gave up their leases for good, and a rivalry between them could never end.

The real agent checks at each step whether its gate has retired, and then starts a new life. The simulation's agent went only by the store, so this was a gap in the model.

**The fix:** it now makes the same check. With that alone, at least six schedules failed with "nobody declared it dead", since a gateway that rejoins is no longer counted as doomed.
The five whose traces were read had each been declared dead. So a retired gate may now end a life that was once blamed. One that never was still fails the run.

**That was too loose.** It blamed the host a second time, which excused every connection that had come to it since it rejoined, though no verdict covered those.
Now that life ends with no new excuse: a connection that was not excused at the verdict must survive, as before the change. Only the life's end itself is allowed, and somebody did declare that death.
