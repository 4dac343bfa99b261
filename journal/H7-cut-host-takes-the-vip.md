# H7: under keepalived, a host that is cut from its peers takes the VIP

Open. `TestAHostThatIsCutFromItsPeersLeavesThemTheVIP` shows it. No fix has been tried.

**Cause.** Standby lowers a VRRP priority, and a host that hears no peer compares it with nobody.

**Why it does not just withdraw.** To that host, a cut looks the same as the loss of both its peers, and then it must serve alone.

**Left to try.** Ask the shared subnet. If the cut spares broadcasts, an ARP probe for the VIP finds the other master. Otherwise only a preferred
master should repeat its gratuitous ARP, so that the router comes back to it.
