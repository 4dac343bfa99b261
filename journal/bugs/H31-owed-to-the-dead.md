# H31: a successor went on giving buckets back to a dead gateway

**Found by:** the audit, on a fleet of mixed builds.

**How it showed.** In the audit's `return-alone`, on a fleet of mixed builds, a gateway returned, was drained at once, and rebooted. Two others then logged `took over buckets` seven and six times in 6 s, until the round ended,
though nothing had failed. No client was harmed. Three more runs of that round did not show it.

**Cause,** by reading. It had asked for its buckets back just before the drain. An owner tries for 30 s, and stopped early only if that address was down, which a quick reboot never is.
A bucket under an intent to the dead is inherited by its owner, at a new epoch and quiet. That withdrew the intent, and the owner made it again.

**Fix.** A gateway to which buckets are owed is a partner, so the Node hears of its death, and then owes it nothing. Test: `TestNoBucketIsOwedToTheDead`.

**The rest of that run.** Agents, fronts, stores and workers each took 0.1.0 or this build at random, at every start, in 25 of the audit's rounds. 24 held.
In this one, two clients moved that no command named (X30): the drain began before their gateway's workers had found its restarted agent, and so had it pass their buckets on.

Seven rounds on the etcd of Debian 12 (3.4.23), set up as the install guide says, all held. Two of them were faults during a roll.

**Review.** No fault was found. The test fails without the fix, and the simulation passes. By reading: a new incarnation that asks while the old one is still owed is ignored only until the next retry, and asks again.
