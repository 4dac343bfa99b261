# H61: a gate drops the copies of a successor that it has never heard of

**Found by:** a tester of the core.

**How it showed.** gw1's agent was stopped, and gw3 joined the fleet. Then gw1 was cut off for 12 s, and gw2 and gw3 took its buckets. After the cut, 52 of 200 clients went on waiting, and 53 in a second run.
gw1's gate had counted about 370 `drop_not_member`. No byte was wrong. If gw3 joined before the agent stopped, all 200 carried on. That breaks P10 and P12.

**Cause.** A gate takes tunnelled packets only from its `members`, and only its own agent adds to those, from the store. A new front waits until every gate accepts it. A new gateway does not, and can be a successor at once.
So its copies are dropped until that agent has read the store again. It is the same if the agent runs, but cannot reach the store.
By reading, that gateway's stragglers wait too, with no cut, if their bucket moves on to the new gateway.

**Until it is fixed,** add gateways only while every agent is running and reaches the store. If it has happened, start that agent, or mend its way to the store. In the lab all its clients then carried on, at their next tries.

**Test.** `TestAGateTakesCopiesFromASuccessorThatJoinedWhileItsAgentWasStopped` is expected to fail. It has real agents and a real store, but no packets: it sees the newcomer inherit, and then asks the old gate whether it takes that address.
It showed the bug in 80 runs of 80, half of them with the race detector, and does not if the gateway joins first. The first fix below would need a test with fronts in its place.

## What a fix would take

None was tried, since none is both small and safe.

- **Fronts tell gates of members, by a signed signal.** This is the whole fix, and needs no agent. It is a new signal, so it needs a version, and gates that are older stay as they are.
  A replayed one must not bring back an address that has been removed, so such members need an order or an expiry. The gate's program would also write a map that is now only the agent's.
- **A gateway takes a bucket only if its holders' gates accept it.** A gate already answers a signed ping with whether it does. But a gateway that needs a successor answers nothing, so that must be learnt earlier, and stored.
  And if the newcomer is the only candidate, either new clients get no successor, which breaks P13, or the bug stays.
- **A new gateway waits for every gate, as a front does.** Then one stopped agent keeps the fleet from growing, and a gate that is silent just then is still missed.
- **Gates take copies from anybody.** Then any host that can reach UDP 7401 could put packets into connections.

**Cost.** None: no program has changed.

## The fix

A gate that gets a stranger's packet asks a front who owns that packet's bucket, and adds that owner to its members. The front's table already knows, so it needs no list of members, and the stranger's own address is never believed.
The question has the gate's incarnation and clock, so an answer is good for 2 s. A front without the store gives none. A front of 63ae1b46 drops the question, since it has the kind of an answer to a ping.
The client's packet is lost, and its next gets through. The old test had no fronts; `TestAGateLearnsOfAnOwnerThatJoinedWhileItsAgentWasAway` has real packets, and a client that carries on.
