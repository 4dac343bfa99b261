# S8: a worker took another user's port

**How it showed.** A socket in repair mode binds to any port, with no capability. The agent left discarded sockets in that mode, and on 6.1.170 and 6.12.100 one
then served another service's clients. A worker could also reshape a socket during its freeze, and so keep other connections from moving in.

**The fix.**
- `Discard` leaves repair mode, and binds the socket to a device that does not exist. Whatever it was made into, it hears and sends nothing, and its worker cannot undo that.
- Before `Resume`, and once the socket is out of repair mode, the agent reads its addresses again. If they have changed, it is discarded (`drop_unwoken`).
- The gate lets a SYN-ACK out only from a listener of the port's owner, or of root (`drop_other_user`). It cannot see a listener's user in a SYN, nor in a
  cookie, so it keeps what it learns with the listener, and the agent tells it at each `Hello`.

**What would not do.** Only disconnecting: the socket keeps its new port, and connects again. A locked socket filter would stop it during the freeze too, but takes kilobytes for each socket and replaces the application's own.

**Tests.** `TestADiscardedSocketIsOfNoMoreUseThanANewOne`, `TestASocketThatWasReshapedInItsFreezeIsHarmlessOnceDiscarded` and
`TestOnlyTheListenerOfAPortsOwnerFinishesAHandshake`, which `make test-kernels` runs too; and `TestASocketThatWasGivenOtherAddressesIsNotGivenBack`.

**The cost.** Three more calls for each socket that moves, two maps, and a few lookups for each SYN-ACK. If a service changes its user, the new one gets no clients on a gateway until the old one's connections have gone.

**Still open.** Nothing unbinds a socket. So a worker that reshapes one in its freeze can keep a new listener off that port, for as long as it holds the descriptor. It reads nothing and ends no connection.
`TestAReshapedSocketDoesNotKeepAListenerOffItsPort` is expected to fail. The cure is that a worker holds no descriptor during a freeze, and then an agent's death would cost connections.

**What failed.** It is the kernel's `SK_FORCE_REUSE`, set on entering repair mode, that lets the bind through, and `SO_REUSEADDR` clears it while repair mode lasts. So we set that in the very next call.
A bind afterwards is refused, which would satisfy the test. But a thread that kept calling `bind` got in between the two calls in 119 of 500 tries, and a drain gives a worker thousands. We left it out.
What is left to try is a `post_bind` program, which runs under the socket's lock. It would have to be attached to the host's root cgroup, and so see every bind on the host.

**Review.** A stranger with a plain listener on an idle port got none of its new clients. The check had a cost: with `tcp_syncookies=2`, a worker that started
while its agent was down got no clients, since the gate could not tell whose a cookie was. It now gives a clone of the first cookie to the listener, on the way in, and reads
the user from that (`learn_user`; the last case of `TestOnlyTheListenerOfAPortsOwnerFinishesAHandshake`). That first client waits a second.
Before Linux 6.6 the kernel will not give a packet to a listener that shares its port, as workers' do. So there it is still open (S8c), and
`TestAWorkerThatSharesItsPortAndSendsOnlyCookiesNeedsNoAgent` is expected to fail.
