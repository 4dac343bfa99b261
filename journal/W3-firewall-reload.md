# W3: a reload of nftables reset a gateway's clients

**How it showed.** `flush ruleset` took Relay's table. For up to a second open connections were tracked as new, and the firewall reset or dropped them. With the agent stopped, that lasted.

**Fix.** The agent puts a copy of the rules in the `raw` table of the kernel's older firewall. That is no part of nftables' ruleset, so no flush takes it, no saved ruleset names it, and it needs no process.

**Tests.** `TestAConnectionOutlivesAReloadOfTheFirewall`, `TestClientsOutliveAReloadOfTheFirewallWithNoAgent`, `TestARulesetSavedAsJSONLoadsBesideAGate`, and `TestUpkeepUnderSystemd` on Linux 6.1.

**Cost.** The unit loads two modules. `iptables` warns that legacy tables are present, and a tool that guesses the host's kind of iptables by counting rules may guess wrong.

**The first fix** was a second table with the flag `owner`, which a flush spares. It ends with the agent. And `nft -f` refused any saved ruleset that named it, so a restart of nftables left the host
with no firewall. The table's name now ends in a space, which nft prints and does not read back. JSON keeps the space, so such a file was still refused (W3b).

**Still open (W3c).** A kernel may be built without the older firewall, and Relay leaves that table alone if somebody else has rules there. Such a host gets the first fix, with both its faults
(`TestARulesetSavedAsJSONLoadsBesideTheHeldTable`).

**Ruled out,** by reading. eBPF cannot mark a packet as untracked. `tc`'s `ct clear` can, but only on the way in. A flush spares only a table that has an owner, and the kernel refuses
any file that names one, so a process that outlived the agent would mend one fault and make the other permanent.

**Review.** Tried beside the real `iptables-legacy`: a save and restore, a flush, and an operator's rule added before and after. The rules came back, or the held table stood in, and the operator's stayed.
But any rule whose first match was the comment `relay` was taken for Relay's, and could be deleted. It must now untrack too: `TestAnOperatorsRuleWithRelaysCommentStays`.
