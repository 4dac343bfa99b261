# S8: a worker took another user's port

**Found by:** S8: the review of 10ca791, which reproduced a known issue. S8c: a reviewer of the fix.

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

## A socket that is bound again in its freeze

Nothing unbinds a socket. So a worker that rebound one could keep a new listener off that port, for as long as it held the descriptor.

**The fix** (`bpf/binds.c`). The agent marks each socket as a worker hands it over, before it can be in repair mode. Programs on the host's root cgroup refuse to bind a marked socket.
One runs after the bind and under the socket's lock, so there is no race to win. They are pinned, since sockets stay frozen when an agent dies.

**Tests.** `TestALentSocketCannotKeepAListenerOffItsPort` has a thread calling `bind` throughout. The agent's twin fails any dump of an unmarked socket, and `TestUpkeepUnderSystemd` sees the programs attach from within the unit's sandbox.

**The cost.** One more call for each socket that moves, and two short programs on every `bind` on the host. A flag, `--cgroup`: the lab's agents must not all attach to their one machine's root, which takes 64.

**By default.** At first only the package passed that flag, so a plain `relay agent` and the lab were open. It now defaults to the root, and the lab gives each gateway a cgroup of its own
(`TestAnAgentGuardsBindsUnasked`, `TestALabsWorkerCannotBindASocketThatItHasLent`). The cost: `relay lab exec` on a gateway joins it, and a lab that is never taken down leaves empty cgroups.

**Review of the lab's cgroups.** A lab came up, drained, lost and rebooted a gateway, and went down, with cgroups absent, read-only and limited to none, with the attach refused, and in a namespace of pids. Where it could not be guarded, the agent warned.
Nothing was attached to the root, a restarted agent left one set of programs, and a killed lab left none. Two faults were repaired. A command that was run on a node saw no cgroups, so its `kill` left one behind, and its `restart-agent` was unguarded
(`TestAGatewaysCgroupIsKeptAndRemovedFromInside`). And in a cgroup namespace that had not mounted its own, a lab's gateways left their caller's cgroup. They now do without, as does one that is booted from a node.
A second review read those repairs and ran that test. A lab whose gateway had been killed left no cgroup.

**Review of these programs.** An agent whose `--cgroup` is no cgroup warns and serves (`TestTheFirstPageOfTheGuide`), and one to which it is read-only attaches (`TestUpkeepUnderSystemd`).
By reading, no innocent bind is refused: the mark is kept in the socket itself, so it ends with it, and an accepted socket does not inherit it. A restored socket needs none, since it was bound by name and keeps that port.

**Still open** without cgroup v2, and for a worker outside the cgroup that the flag names, such as one that `ip netns exec` starts on a lab. `TestAReshapedSocketDoesNotKeepAListenerOffItsPort` is expected to fail.

**What failed.** It is the kernel's `SK_FORCE_REUSE`, set on entering repair mode, that lets the bind through, and `SO_REUSEADDR` clears it while repair mode lasts. So we set that in the very next call.
A bind afterwards is refused, which would satisfy the test. But a thread that kept calling `bind` got in between the two calls in 119 of 500 tries, and a drain gives a worker thousands. We left it out.

**Review.** A stranger with a plain listener on an idle port got none of its new clients. The check had a cost: with `tcp_syncookies=2`, a worker that started
while its agent was down got no clients, since the gate could not tell whose a cookie was. It now gives a clone of the first cookie to the listener, on the way in, and reads
the user from that (`learn_user`; the last case of `TestOnlyTheListenerOfAPortsOwnerFinishesAHandshake`). That first client waits a second.
Before Linux 6.6 the kernel will not give a packet to a listener that shares its port, as workers' do. So there it stayed open (S8c).
Now the program that runs after a bind notes its user, if the port is open (`TestABindTellsTheGateWhoseCookiesAListenerSends`). Without those programs,
`TestAWorkerThatSharesItsPortAndSendsOnlyCookiesNeedsNoAgent` is still expected to fail on those kernels. Reading the user from the kernel's own structure would need no cgroup, but only a program under the GPL may.

What was still open here is closed by [refusing such workers](cause-9-a-guard-that-only-warns.md).
