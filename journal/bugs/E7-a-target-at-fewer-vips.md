# E7: a target that listened at fewer VIPs passed for a whole one

**Found by:** a tester of 63ae1b46.

**How it showed.** The source listened at every VIP, and the target at the IPv4 one. The dry run and the drain exited 0, and new IPv6 clients were refused.

**Cause.** A service with no VIP meant "every VIP" to the source, and "any VIP" to the target.

**Fix.** The target asks the question once for each VIP, so workers that cover them between them will do. A source of 63ae1b46 gets the right answer too.

**Test.** `TestATargetMustListenAtEveryVIPThatItsSourceDoes`.
