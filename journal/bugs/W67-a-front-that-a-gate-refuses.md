# W67: a front that a gate refused stayed preferred

**Found by:** a tester of the core.

**How it showed.** A gateway's agent was stopped, and its link was cut for 2.5 s just as a new front started. That front became preferred, and its share of that gateway's clients hung.
`relay drain` then said that the old front could be powered off, and all 66 hung until the agent was back. That breaks P54.

**Cause.** A new front waits until every gate accepts it, but not for a silent one, which may be dead. When that gate then answered that it did not know the front, it counted as reached.

**Fix.** A front that a gate refuses goes on standby, unless that gateway is drained. So the last front that it accepts cannot be drained.
The tester's case now keeps all 200 clients, and the drain is refused. The longest wait was 6.8 s, with the cut.

**What failed.** The first fix counted such a gate as out of reach, and left the rest to the fronts' vote. Its tester showed that three new fronts outvoted the old one,
and that two which were still withdrawn kept a front with a real cut off standby, which had worked before. A refusal now needs no vote, and peers are not told of it. Those cases pass.

**Tests.** `TestAFrontThatAGateRefusesMakesWayWithNoPeersWord`, `TestAFrontTellsARefusalFromSilence`.

**Cost.** If a gate refuses every front for 1.5 s, they all go on standby. They still get the packets.

**What is left.** A drain of the old front that ends before the new one has found out exits 0, and 58 of 200 clients hung. Only its own agent can tell a gate of a new member, so that is listed with [H61](H61-a-successor-that-is-a-stranger.md).
