# W3: a reload of nftables reset a gateway's clients

**Found by:** W3: the review of 10ca791. W3b: not recorded. W3c: first listed by the fix's author.

**How it showed.** `flush ruleset` took Relay's table. For up to a second open connections were tracked as new, and the firewall reset or dropped them. With the agent stopped, that lasted.

**Fix.** The agent puts a copy of the rules in the `raw` table of the kernel's older firewall. That is no part of nftables' ruleset, so no flush takes it, no saved ruleset names it, and it needs no process.

**Tests.** `TestAConnectionOutlivesAReloadOfTheFirewall`, `TestClientsOutliveAReloadOfTheFirewallWithNoAgent`, `TestARulesetSavedAsJSONLoadsBesideAGate`, and `TestUpkeepUnderSystemd` on Linux 6.1.

**Cost.** The unit loads two modules. `iptables` warns that legacy tables are present, and a tool that guesses the host's kind of iptables by counting rules may guess wrong.

**The first fix** was a second table with the flag `owner`, which a flush spares. It ends with the agent. And `nft -f` refused any saved ruleset that named it, so a restart of nftables left the host
with no firewall. The table's name now ends in a space, which nft prints and does not read back. JSON keeps the space, so such a file was still refused (W3b).

**W3c.** Relay used to leave that table alone if somebody else had rules there, and such a host got the first fix, with both its faults. Now it splices its rules in, as `iptables` would,
and keeps the others' jumps and counters (`TestAnOperatorsLegacyRulesStayAsTheyWere`, `TestARulesetSavedAsJSONLoadsBesideAnOperatorsLegacyRules`).
It writes only when its own rules are missing or wrong, and only with `iptables`' lock.
The cost: the package lets the group `relay` read `/run/xtables.lock`. A daemon that cannot have the lock within 2 s holds the table of the first fix, and tries again.

**W3c with no agent.** On a kernel that was built without the older firewall, the held table ended with the agent, and a reload then hung or reset clients.
A table belongs to a socket, not to a process. So systemd now opens that socket (`relay-agent.socket`), lends it to each agent, and keeps it in between.
The unit starts only where `ip_tables` is missing, and an agent that is given no socket does as before. Each agent replaces the last one's rules in one batch.
The tests are `TestClientsOutliveAReloadWithNoAgentAndNoLegacyTable` and those of `firewall/lasting_test.go`. They keep the socket themselves.
By hand, under systemd 252 on Linux 6.1 with the module barred, clients outlived a flush with the agent stopped. The table outlived a restart, a SIGKILL and `daemon-reexec`, and a reboot with an agent that crashed lost nobody.
The cost, on those hosts only: a file of JSON that names the table is refused while the agent is stopped too, and `systemctl stop relay-agent` warns that the socket could start it. Nothing is ever sent there.
The agent's own store of descriptors would not do: systemd empties it at a stop, and keeping it would keep clients' sockets as well.

**Review of that socket,** by hand on the same guest, with real packages and clients. A rollback to a package without the unit left it active with no socket, so the next upgrade did not start it,
and a flush with no agent hung the clients as before. A rollback now stops it (`TestOnlyARollbackStopsTheAgentsSocketAndNothingElse`, which fails without that), and the same steps then lost nobody.
These held: an upgrade from the package before, a reinstall, a refused removal, a purge, the socket stopped under a running agent, and six agents killed as they started, none of which the socket started again.
On a host with `ip_tables` the unit stayed inactive. By reading, the `dup3` is sound, since the kernel answers within the send and nobody else reads the socket while the agent is active.
One exception was read and not run: if a shutdown begins between systemd's fork and exec of an agent, systemd may discard that agent's answers, and it would hang.

**Still open (W3c),** on such a kernel: the file of JSON (`TestARulesetSavedAsJSONLoadsBesideTheHeldTable`), and an agent for which nobody keeps a socket (`TestTheHeldTableOutlivesAnAgentThatWasGivenNoSocket`).
In nftables the second has no fix: a flush takes every table that has no owner, and a table loses its owner when the socket closes. The firewall that `relay setup` writes now has the rules too,
so a host that includes it needs no agent for a reload (`TestAReloadOfSetupsFirewallLeavesTheVIPsUntracked`). The held table stays, since without it any other reload would reset clients, which is worse than a file that `nft` refuses.

**Ruled out,** by reading. eBPF cannot mark a packet as untracked. `tc`'s `ct clear` can, but only on the way in. A flush spares only a table that has an owner, and the kernel refuses
any file that names one, so whatever outlives the agent mends one fault and prolongs the other. A refused file is the lesser.

**Tried and failed.** A name that JSON cannot hold would keep the table out of a saved file. We ended it in a comment and a byte that is not UTF-8. A ruleset saved as text still loaded,
but `nft -j list`, of anything, then aborted on an assertion (nftables 1.0.6). That would break every tool that reads the firewall, so it was undone.

**Review.** Tried beside the real `iptables-legacy`: a save and restore, a flush, and an operator's rule added before and after. The rules came back, or the held table stood in, and the operator's stayed.
But any rule whose first match was the comment `relay` was taken for Relay's, and could be deleted. It must now untrack too, and by addresses alone: `TestAnOperatorsLegacyRulesStayAsTheyWere`.

**Review of W3c.** The splice lost an operator's rules in two ways. It took no lock, and the kernel notices only a change in the number of rules, so a race undid the seventh `iptables --replace`
(`TestAnOperatorsEditIsNotUndoneThoughItKeepsTheNumberOfRules`, `TestWithoutTheLockTheHeldTableStandsIn`). And a rule of theirs that untracked an address, with the comment `relay`, was still deleted.
The comment is now one that nobody would choose. The arithmetic of the offsets was only read.
