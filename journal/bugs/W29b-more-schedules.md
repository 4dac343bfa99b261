# W29b to W29g, W30b to W30d, and H2e: more fresh schedules

**Found by:** W29b to W29e, W29g, W30b, W30c and H2e: the simulation. W30d: a reviewer of the fixes. W29f: by reading; whose is not recorded.

After [W29 and W30](W29-W30-two-schedules.md) the judge of a drain became stricter. It had complained of a front that steers to a drained gateway only if the bucket had a live connection. Now any bucket counts.
A seed of `TestFalseDeaths` is given here as `F+n`, where F is 2^62. Every seed below passes with its fix, and each test fails without it.

| | seed | cause | fix | test |
|---|---|---|---|---|
| W29b | 50087913 | An owner judged a holder's TIME_WAIT superseded. While that was on its way, the holder answered a new SYN on the tuple, and then destroyed it. The client was reset. | A verdict ends only what was listed in answer to an earlier question. | `TestAVerdictOnATuplesLastConnectionDoesNotEndItsNext` |
| W29c | F+51158419 | A straggler's cookie ran out just after its drain was cancelled, so it was not fenced. It came back before a follow-up had told the owner. The worker's report was ignored, and the connection destroyed. | That report revives the entry, unless a follow-up is holding it. | `TestACookieThatComesBackBeforeItsOwnerIsToldOfItsEndKeepsItsConnection` |
| W29d | 51579783 | A bucket became quiet a second time, and a repeat of a holder's answer from the first was taken for news. It named a connection that had since moved to the owner, which destroyed it. | A new quiet forgets the last question. | `TestAListFromAnEarlierQuietEndsNoConnection` |
| W29e | 64051974 | An agent was paused in a drain. It read a straggler's handshakes before the reports that the earlier ones had finished, so the last cookie got only what was left of the first one's 10 s. | Such a report gives the latest cookie its whole time. | `TestADrainGivesACookieItsTimeIfAnEarlierOneOnItsTupleCameBack` |
| W29g | 75268585 | A holder's list came again while a follow-up was bringing its TIME_WAIT. The owner asked its kernel, which had no such socket, and forgot it. The client's last FIN drew a reset. | It does not ask about a bucket that is in a handoff. | `TestARepeatedListEndsNoTimeWaitThatAFollowUpIsBringing` |
| H2e | 75302288 | A source took a bucket back from a target that had heard its commit and was then filtered, as was an earlier holder. Copies went to that holder, so the target's clients waited. | The target of a commit counts as an owner, and so comes first. | `TestTheTargetOfACommitGetsCopiesBeforeAnEarlierHolder` |
| W30b | 59394 | A source heard that its target was dead and withdrew its claim, though the successor's was only inherited. It was drained while every front steered to it. | It is not told of that death until the successor's claim is a real one. | `TestASourceKeepsItsClaimUntilFrontsCanSteerByItsDeadTargetsSuccessor` |
| W30c | 51438068, F+51158091 | After a wipe, the adoption ended while its claims were only inherited. Barriers then passed fronts that steered by lost claims. | It ends once they are real ones. | `TestAdoptionOutlastsAClaimThatIsOnlyInherited` |

**Costs.** W29b: at worst one more List. W30b and W30c: if a successor's agent stops between its two writes, that source's drain, or after a wipe every drain, waits until it is back or its host is unheard.

`TestASupersededSocketEndsInSilence` now sends a List before the verdict, as an owner always does.

## W29f: between a decision and its write

W29b and W29c could still happen within the moment between the agent's decision and its write to the gate. It was found by reading. Both now shut the gate first, and decide afterwards.

- **A verdict** first only seals its tuple, as a drain does, and lists it again. The owner, of any build, repeats the verdict at once. By then the notes of every earlier SYN have been read.
  A seal is a local route that lapses by itself, so a restart cannot mistake it for a verdict. `TestAVerdictSparesAHandshakeThatBeginsAsItIsCarriedOut`, `TestAVerdictIsCarriedOutOnlyUnderASeal`.
- **A follow-up** asks the kernel, once it has frozen them, about the cookies that it had given up, and keeps any that has opened.
  `TestALateCookieThatComesBackAsAFollowUpBeginsKeepsItsConnection`, `TestAFollowUpAsksTheKernelAboutACookieThatItHasGivenUp`.

**Cost.** One more round trip before such a bucket's quiet ends. If the owner changes its mind, the holder takes no SYN on that one tuple for up to 2 s. One lookup for each such cookie in a follow-up.

**A pause.** At first the write had to follow the decision within half a second, or the seal might have lapsed. Now the second verdict extends the seal by a day, asks the kernel,
and only then reads the clock. If the first seal was still in force there was no gap, and the rest may take as long as it likes. If not, the tuple is listed again.
`TestAVerdictSparesAHandshakeHoweverLongItsAgentIsPaused` stops the agent at each action in turn, and fails without that. It costs one write to the gate and one lookup.
An agent that stops just then leaves that tuple sealed until it, or the next, answers a List or sends a follow-up. The owner does not forward the tuple before that answer.
`TestASupersededSocketEndsInSilence` now answers that lookup, and one transcript shows the new order. Their assertions are the same.

A review undid it and saw that test fail, and added `TestASealThatACrashLeftHeldEndsWithTheNextList`. By reading, a seal that is left held stops only SYNs for that one tuple, and only those that a stale front sends to the holder.

**What it rests on.** A seal stops no cookie that is already out, so one that was forgotten or given up can still come too late, as in S15b and K19.

**Changed tests.** No assertion has changed. `TestASupersededSocketEndsInSilence` and two transcripts have the added round trip.
`TestAVerdictOnATuplesLastConnectionDoesNotEndItsNext` and `TestAVerdictOnAnEmptyTupleDoesNotEndAConnectionThatAFloodHid` now begin under a seal. Else the seal alone would pass them, as `make mutate` showed.

**Review.** No new fault. These ran in the core, and none in a lab:

- A seal lapses in a pause, and a SYN is answered. The next verdict only seals again, and the handshake is listed.
- The agent restarts between the two steps. The seal is taken for a straggler's route, and the second verdict after that ends it.
- A stranger sends a SYN whenever the tuple is not sealed. The second verdict ends it all the same, and no SYN renews a seal.
- Verdicts that are 1.5 s or more apart each find too little of the seal left, so none is carried out and the bucket stays quiet. By reading, that takes a round trip of over 0.6 s to an owner that is also late in asking.

By reading: an owner of an earlier build repeats its verdict too, and a holder of one still has W29f. So had an agent that was paused between the second decision and its write, which is fixed now.

## Two faults of the judge

F+51104130, F+51212030, F+51307074 and F+51460975 said that a gateway ended its connections "though nobody declared it dead". All four were traced. Each had joined a store that was then lost, and was frozen before the answer came.
Its name was declared dead after the whole grace period. The judge took that for a verdict on an earlier life, since the agent had not yet heard that it had joined.
It now keeps such verdicts, with whether they were due, and applies them if that answer comes. One that was early still fails the run.

F+62108792 never settled, though its fleet was at rest. A gateway was declared dying before it had ever joined, and the store lost that. The judge forgot a lost verdict only for one that had joined before.
Now it does for both, which excuses less.

## Review

- **W30d.** A returning gateway ceded to a successor that had died with its claim only inherited. It withdrew the claim by which every front still steered, and so could be drained.
  It now waits for that one's heir, if anybody is fit to be. `TestAReturningGatewayKeepsItsClaimUntilFrontsCanSteerByItsDeadSuccessorsHeir` fails without that. **Cost:** it serves, but resets nobody and cannot be drained, until the heir has written twice.
- **W30b's fix held back too much.** The source was not told of the death at all. So while one successor's agent was stopped, the source's other buckets stayed quiet, and the dead target's clients in them got no reset.
  Now only the commit waits (`TestASourceThatKeepsItsClaimStillResetsItsDeadTargetsOtherClients`).
- **No drain waits for ever,** by reading. After W30b it stops after 35 s without progress, and after W30c after 20 s. W29's quiet can fail the holder's drain, and delay that one bucket's resets, for the rest of a TIME_WAIT.
- **The changed tests** are as strict as before. The judge's new excuse needs a Join in an earlier store, and a verdict that was due.

## The runs

| seeds | code | failed |
|---|---|---|
| 1 to 100,000 | W29, W30 and the stricter judge | 59394 |
| from 50,000,001, stopped short of 400,000 | and W30b | 50087913 |
| 51,000,001 to 51,500,000, and 125,000 of F | and W29b | 51438068, and the six of F above |
| 51,500,001 to 51,600,000, and 25,000 of F | and W29c, W30c and the judge's fix | 51579783 |
| F+60,000,001 to F+60,050,000 | the same | none before it was stopped for time |
| F+60,050,001 to F+60,100,000 | the same | none |
| 61,000,001 to 61,100,000 | and W29d | none |
| 62,000,001 to 62,150,000, and 37,500 of F | the same | F+62108792 |
| 63,000,001 to 63,100,000, and 25,000 of F | and the judge's second fix | none |
| 64,000,001 to 64,200,000, and 50,000 of F | the same | 64051974 |
| 1 to 80,000, and 20,000 of F | and W29e | none |
| 73,000,001 to 73,300,000 | the same | none; stopped in the next 50,000, to run W30d |
| 74,000,001 to 74,200,000, 50,000 of F, and 20,000 deserted drains | and W30d | none; stopped as the next began, to save time |
| 75,000,001 to 75,350,000 | the same | 75268585, 75302288 |
| from 76,000,001 | and W29g | stopped within a minute, to run H2e |
| 77,000,001 to 78,000,000 | and H2e (ac652fe) | none |
| from 78,000,001: 50,000 of F, and 20,000 deserted drains | the same | none |

The last million was clean, but the 850,000 before it had two failures. So expect a fresh million to find another now and then.

## Second review

The tests of W29g, W30d, H2e, X31 and S15b's wait each failed with that fix undone. H2d was only read, and run in deserted drains.
H2e with a dormant target, by reading: that gate already has a route for each straggler that the Prepare named or the vote refused, and a flow's route comes before its bucket's. So those clients are still served.

| seeds | code | failed |
|---|---|---|
| from 81,000,001: 150,000, 50,000 floods, 50,000 of F, 20,000 deserted drains | 125605f | none |
| from 82,000,001: 200,000, 30,000 floods, 30,000 of F, 12,000 deserted drains | and W29f | no promise; the floor of deserted drains, 1,197 of 1,200 |
| from 82,000,001: 70,000 floods, 70,000 of F, 56,000 deserted drains | the same | flood 82066973 ([S15d](S15b-latecomers.md), which 125605f has too) |
| 83,000,001 to 83,350,000 | the same | none |
| 84,000,001 to 84,200,000, and 100,000 floods from 82,000,001 | and a try at S15d, not kept | flood 82075760 (S15d) |

**That floor had become the mean.** H2d's loss of the store took a deserted drain from 0.12 commits left to 0.10, and the floor asked for 0.10. So `make sim` would fail every other time with no promise broken.
For a while twice as many schedules were run, which halved the rate that passed. The count is now what it was, and so is the floor. Instead a target always deserts a commit that carries a connection,
and other commits a quarter as often as before, since only one target is away at a time. That leaves 0.23 commits in a schedule. A deserted drain's seed so gives another schedule than it did.

**The two excuses, read again.**

- *A death that was due, before a Join's answer.* It stands. It needs a Join in an earlier store and a verdict in the present one, and a verdict that came early still fails the run. It excuses what any such death does.
- *A forgotten cookie.* It excused too much. A connection that was served before the agent read its note was marked afterwards, and excused if it then lay idle. And it held in a run with no fault at all.
  Now it needs a client that no gateway has ever acknowledged, and a run in which an agent has been killed, a gateway unheard, a bucket inherited or the store lost. That is still wider than S15b's row, since it may have been any gateway.
  Without the last of those, 7 floods of 12,500 failed (120001309, 120501129 and others), and each had lost its store during the wait. The old excuse had hidden that part of S15b, which is now in its row and has a test.
  The owner claims the bucket again at a higher epoch, and the source cannot tell that from a bucket that has been elsewhere and come back. Waiting on could then accept one cookie twice, so it was not tried.

Chaos ran with 40 faults, 300 connections and a churn of 10. A mixed run had its programs replaced as it went.

| seed | code | handoffs | violations |
|---|---|---|---|
| 8101 | 125605f | 14,335 | 0 |
| 8111 | 125605f | 14,575 | 0 |
| 8102 | mixed: that and W29f | 13,512 | 0 |
| 8112 | the same | 14,744 | 0 |
| 8103 | mixed: W29f and the try at S15d | 12,701 | 0 |
| 8113 | the same | 17,500 | 0 |
| 8114 | the try at S15d | 17,769 | 0 |
| 8104 | the same | 17,802 | 0 |
