# H20: a front stayed on standby after its link's MAC address changed

**Found by:** the review of 10ca791.

**Cause.** Signals from a host to itself were given the address that the link had when the daemon started. The front took them for another host's frames.

**Fix.** The programs no longer know the address. The front takes a signal from its own host, whatever the frame says.

**Tests.** `TestAHostHearsItselfAfterItsMACAddressChanges`, `TestAHostThatChangesItsMACAddressGoesOnServing`.

**Cost.** None.

**Review.** A second engineer changed the address of a host that had been rolled back and upgraded again. Its front went on serving.
