# H66: one of several keepalived masters could not be drained

**Found by:** CI. `TestTwoKeepalivedMastersAreHarmless` failed now and then. The end of its output had only the lab's logs: three masters, and gw2 leaving but never withdrawn.

**How it showed.** The drain failed after a minute: "clients' packets still arrive, though it is leaving". No client was harmed.

**Cause.** Masters that cannot hear each other each claim the VIPs every 5 s, and the router believes the last. A leaving front withdraws after half a second with no packet.
If its claim always came under half a second after the others', it never had that. The phase depends on when VRRP was cut, so about one run in ten should meet it.
`limits.md` had this as a limit, though a test in CI could fail on it.

**Fix.** A master that stays claims the VIPs twice a second, for as long as a front that is being drained says that it is a master too.

**Rejected.** The leaving master could keep quiet instead. But if the other cannot reach the router, that ends all traffic, and the drain then succeeds.
Keeping quiet only once it has lost the VIPs is safe, but leaves the same bug with a narrower window.

**Test.** `TestTheMasterThatAlwaysClaimsTheVIPsLastCanBeDrained` forces the order, and fails without the fix.

**Cost.** While a front is draining, a master asks it for its status twice a second.
