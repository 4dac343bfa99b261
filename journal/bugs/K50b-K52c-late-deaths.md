# K50b, K52c: deaths that two fixes made late

**Found by** a tester of the fixes for [K50](K50-grace-used-up-while-heard.md) and [K52](K52-witness-without-agent.md), a model that wrote none of this.

The table gives when the clients were reset, in one run each on a busy machine. 63ae1b46 was no quicker.

| fault | grace period | 63ae1b46 | now |
|---|---|---|---|
| the only survivor's agent restarts, and is back just after the grace period | 20 s | 54.6 s | 29.1 s |
| it is back 2 s before the end | 40 s | not run | 44.2 s |
| the store restarts, and a front goes off just after the grace period | 20 s | not in 65 s | 27.9 s |
| that front goes off 14 s before the end | 40 s | not run | 44.8 s |

## K52c, narrowed

**How it showed.** The only survivor's agent restarted near the end of a grace period of 20 s. Resets came at 31 and 36 s.

**Cause.** An agent that returned was given 4 s to take over and look, even if it had taken over long before.

**Fix.** Once the buckets have their successors, it gets only the 2 s in which any successor looks. So one that is back within the grace period keeps the death within 5 s of its end.
One that is back later still makes it late: only an agent can reset anybody. `TestAnAgentThatIsAwayPastTheGracePeriodMakesNoDeathLate` is expected to fail.

**Test.** `TestAnAgentThatIsBackWithinTheGracePeriodMakesNoDeathLate`.

## K50b, narrowed

**How it showed.** A gateway lost power, the store restarted, and a front then went off. The grace period ran from the store's return.

**Cause.** A front without the store has to take it that the others hear the gateway. Nothing put that guess right afterwards.

**Fix.** A front that regains the store reports how much of the grace period had passed by its own count. The others use that in place of the guess. Reading it late only understates it.

**Not chosen:** a count that is always current. That is a write a second from every front.

**Test.** `TestAFrontThatIsLostAfterTheStoreRestartedHasLeftItsCount`.

**Cost.** One more field in a report, which 63ae1b46 ignores, and one more write by each front after an outage.

**Left.** A front may go before it has left a count, or have left none because only the others lost the store. They cannot then know when it last heard the gateway, and to guess early is K50.
`TestAFrontThatIsLostBeforeItLeavesItsCountPutsNoDeathOff` is expected to fail.

## K52d

It was [fixed with K52b](K52b-a-gate-speaks-for-itself.md), which narrowed K52c again.
