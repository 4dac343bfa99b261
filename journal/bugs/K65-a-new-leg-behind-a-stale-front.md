# K65: a new leg waits while a stale front feeds a gateway that has been bypassed (open)

**Found by:** the simulation, in one of the fresh schedules with legs: seed 576460753113455450. It costs time only, and has not been shown on a real fleet.

**How it showed.** A gateway dialled a backend, and had no answer for over 3 s. The judge allows no such wait while only the control plane is in trouble.

**Cause.** It takes two faults together. One gateway reaches neither its peers nor the store, so the others bypass it and take a bucket that it has not stored. The fronts that carry the backend's packets lack the store too, and go on steering that bucket to it.
Its older connections are served there. But the SYN-ACK for the successor's new leg also goes there, and that gateway does not know that anybody else may have dialled, so it forwards nothing.

**Not tried.** A gateway that has lost the store could copy what it has no socket for to its possible successors, as a successor does the other way. That is a change to the gate, and the cut gateway may not reach them.

**Test.** `TestANewLegIsAnsweredBehindAStaleFront` is expected to fail. It replayed that seed, until a change to the core gave the seed another course and CI failed for it. It now draws schedules with those two faults, of which about one in fifty shows it.
