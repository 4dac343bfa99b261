# W3: a reload of nftables reset a gateway's clients

**How it showed.** `flush ruleset` took Relay's table. For up to a second open connections were tracked as new, and the firewall reset or dropped them.

**Fix.** The agent holds a second table with the flag `owner`, which a flush spares. The first stays, for when the agent is stopped.

**Test.** `TestAConnectionOutlivesAReloadOfTheFirewall`.

**Cost.** `nft -j -f` refuses a ruleset that was saved as JSON with `inet relay-held` in it, while an agent runs (W3b, `TestARulesetSavedAsJSONLoadsBesideAGate`).

**Still open:** a flush while the agent is stopped (`TestClientsOutliveAReloadOfTheFirewallWithNoAgent`). A table loses its owner with its socket, even with `persist`,
and eBPF cannot mark a packet as untracked. Left to try: have something that outlives the agent, such as systemd's store of descriptors, keep the socket.

**Review.** The fix caused a worse bug. `nft -f` refused any ruleset saved with `nft list ruleset`, so a restart of nftables, which flushes first, left the host
with no firewall. The table's name now ends in a space, which nft prints and does not read back (`TestASavedRulesetLoadsBesideAGate`).
