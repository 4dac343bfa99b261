# K17b: a restart in a drain

A lab had 2,000 checked clients and 50 short visits a second. The source's workers were stopped for 3 s, so that the drain lasted, and its agent was ended 2 s in and started again.

**Fixed.**

| what happened | cause | now |
|---|---|---|
| After SIGTERM, `--deadline 12s` exited 1 at 2 s, twice in two runs | The stopping agent gave a verdict. Only a broken call was tried again | It answers that it is unavailable |
| A finished drain exited 1 with 11 s to spare. A full link did that too | The question for the host's addresses had one try | It is repeated for 10 s, and comes before the confirmation |
| A drain of 5.6 s reported 0.05 s | The time was that of the last agent's operation | It goes on from the one before |
| By reading: a drain that was found again was counted twice | Counts were added at each try | They are added for each new operation |

`moved` still leaves out whatever moves between the last report of one agent and the start of the next one's drain: up to 335 of 501 here.

**Open.** In three runs of three, 12 to 17 stragglers then held the drain for 10 s, as unfinished handshakes. Two drains missed a deadline of 15 s. No client was harmed.
We take them for visits that ended while no agent ran. Each leaves a route and no socket, as a SYN cookie does, so the new agent must give it a handshake's time.
To tell them apart, the route would have to say that its connection had been open, and lose that at a new SYN. That was not tried.

**Narrowed.** The agent already asks whether its kernel has ever sent a cookie. If it has not, such a route can be no handshake, and is kept only for the second in which workers link again
(`TestAStragglerThatClosedWhileNoAgentRanHoldsUpNoDrain`). The kernel's count has no date, so one flood since the boot brings the wait back (`TestNorOnAGatewayThatHasSentSynCookies`).
