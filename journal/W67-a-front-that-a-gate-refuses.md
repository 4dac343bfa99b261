# W67: a front that a gate refused stayed preferred

**Found by:** a tester of the core.

**How it showed.** A gateway's agent was stopped, and its link was cut for 2.5 s just as a new front started. That front became preferred, and its share of that gateway's clients hung.
`relay drain` then said that the old front could be powered off, and all 66 hung until the agent was back. That breaks P54.

**Cause.** A new front waits until every gate accepts it, but not for a silent one, which may be dead. When that gate then answered that it did not know the front, it counted as reached.

**Fix.** A gate that refuses a front counts as one that it cannot reach. So the front goes on standby if the others do better, and the last preferred front cannot be drained.
The tester's case now keeps all 200 clients, and the drain is refused. The longest wait was 6.8 s, with the cut.

**Test.** `TestAFrontThatAGateRefusesMakesWayForTheOthers` fails without it.

**Cost.** None measured. Only its own agent can tell a gate of a new member, which is also the cause of [H61](H61-a-successor-that-is-a-stranger.md).
