# T9: sixty dials did not fit in 40 s, on a full host

**Found by:** a run of the tests; whose is not recorded.

`TestNewClientsAreServedThoughAnUnheardSourcesTargetHasNoAgent` failed once, while ten chaos runs and both checks of the promises shared its machine, at a load of 300 or more.
The successor had the buckets after 10 s, as usual. The test dials 60 times, one after another, within 40 s.

We timed each dial in six more runs, at a load of about 400. One waited 8 to 12 s for the successor, and most of the others took 0.3 to 1.4 s, before that as well as after. They passed, in 30 to 37 s.
So the failed run probably ran out of time in the same way; its own dials were not timed.

**The cause,** found after a second failure. Each dial asked for the service's address, and that took the lab's whole status, which lists the host's processes. The test now asks once, before its 40 s begin.
