# A7: a connection moved into another service on its port

**Found by:** a tester of 63ae1b46.

**How it showed.** One service listened at a VIP, and another at every address of the same port. While the first one's worker was down on the target, the second was given its 200 clients, with their state.

**Cause.** The target chose a worker as the kernel does for a new client, so a listener at every address was the fallback.

**Fix.** An offer says whether its worker is bound to the VIP, and then only such a worker will do. That is asked at the admission, again when the socket is given to a worker, in a dry run, and when a worker retires.

**Not fixed.** The other way round, a client of the listener at every address still goes to one at its VIP, if the target has one. So would a new client. A source of 63ae1b46 does not say how its worker is bound.
Its tester found **A7b**: a worker that is retiring has no listener to show to an agent that restarts, so its clients can still go to the other service.

**Test.** `TestAListenerAtEveryAddressIsNotGivenTheClientsOfOneAtTheVIP`.

**Cost.** A service that changes from listening at a VIP to listening at every address must listen at both until its old clients have gone.
