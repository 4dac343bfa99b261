# O1: one more `--vip` opened every port

**Found by:** a tester of the operator's tools.

**How it showed.** `setup` and `join` were repeated with a second VIP, and exited 0. A stranger could then reach every port of the host at it, through the firewall, and `doctor` found nothing. That breaks P94.

**Cause.** keepalived took the address, and the firewall left it to the gate. But the gate guards only the VIPs that `init` was given.

**Fix.** Both commands compare the addresses with the last run's, and with the running fleet's, which the host has pinned. An `init` with fewer VIPs than `setup` had would open the same hole, so it is refused on a host that was set up. `doctor` reports such an address.
`init` and `setup` also refuse over 16 VIPs, with which no daemon starts, and one that is a host's own address.

**Tests.** `TestASecondRunIsRefusedWhatItCannotCarryOut`, `TestTheRunningFleetHasTheLastWord` and `TestNoFleetIsCreatedWithVIPsThatCannotWork`.

**Cost.** A mistyped VIP now takes starting over.

**From outside the fleet,** `init` cannot see those files. It now asks the store's member, which `setup` put on such a host, at the clients' port (`TestInitFromOutsideTheFleetRefusesTooFewVIPs`).
A key in the store would have raced with an `init` that was already waiting. Port 2381 is open only between members.
