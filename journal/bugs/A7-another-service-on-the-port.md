# A7: a connection moved into another service on its port

**Found by:** a tester of 63ae1b46.

**How it showed.** One service listened at a VIP, and another at every address of the same port. While the first one's worker was down on the target, the second was given its 200 clients, with their state.

**Cause.** The target chose a worker as the kernel does for a new client, so a listener at every address was the fallback.

**Fix.** An offer says whether its worker is bound to the VIP, and then only such a worker will do. That is asked at the admission, again when the socket is given to a worker, in a dry run, and when a worker retires.

**The other way round,** a client of the listener at every address went to one at its VIP. The offer now says that too, and so does each connection, since one handoff may have clients of both.

**A7b,** which its tester found. A worker that is retiring has no listener to show to an agent that restarts, so its clients went to either service. `Hello` now names the address. That needs no proof, since it only narrows who gets the worker's own clients.

An agent or a retiring worker of 63ae1b46 says none of this, and the kernel's rule then applies, as it did in that release.

**Tests.** `workers_service_test.go`, `workers_wildcard_test.go`, and on a fleet `TestTwoServicesOnAPortKeepTheirOwnClients`.

**Cost.** A service that changes from listening at a VIP to listening at every address, or back, must listen at both until its old clients have gone.
