# S12: a stranger's ACKs keep a dead gateway alive

*[Cause 8](cause-8-death-by-timer.md) has since settled S12b.*

**Found by:** S12: the review of 10ca791. S12b: not recorded.

**How it showed.** Twelve bare ACKs a second kept a gateway that had lost power from being declared dead. Its clients got silence, and no reset. `relay dead` was refused too.

**Cause.** A successor took acknowledgements that move on for a sign that the old owner still serves. Anybody can send those.

**Fix** (`bpf/witness.h`). The sign is now something that only a living gateway can have told its client. The successor's copies carry a nonce. The gateway sends four bytes that
the client has already acknowledged, at sequence numbers that end in a keyed hash. The client reports each as a duplicate, and the successor checks the 48 bits.
One wrong number spoils the others, so they cannot be found one by one.

**Not taken.**

- *Count only the tuples that the gateway had, or only open ports.* A stranger can open one beforehand.
- *Cap the delay.* That resets the live clients of a gateway whose answers to the fleet are filtered.
- *A hash in the low bits of TCP timestamps.* It gives a few bits for each message, steps the clock back, and many clients have no timestamps.
- *One byte, much further back.* A firewall that tracks windows may answer that with a reset. These are at most 4,097 back.

**Tests.** `TestAStrangersACKsKeepNoDeadGatewayAlive` in the lab; `TestNoClientCanSpeakForAGatewayThatSendsNothing` and its neighbours in `datapath`.
`TestAGatewayThatCanAnswerOnlyItsClientsKeepsThem` is as it was. Only Linux clients were tried.

**Cost.** While a gateway is unheard and yet serving, a client that sends gets up to four tiny segments every 2 s, and one more ACK. Their byte is a zero, and may lie before the stream's start,
so a monitor that compares repeats may complain. A client with no SACK is a slow witness ([K14](K14-idle-clients-prove-nothing.md)), and one behind a firewall that shifts sequence numbers is none.
A client that was challenged can repeat its answer for up to 9 s after the gateway has died. Each gateway has one more key in the store.

**Review.** The first fix did two new harms, and both are repaired.

- *False deaths.* A one-way cut reset the live clients of a gateway of 0.1.0, of one whose fronts were, and of one whose clients had no SACK. Now the old sign counts unless the gateway has
  said that it can have a witness (`TestAGatewayThatCanAnswerOnlyClientsWithoutSACKKeepsThem`), and a heartbeat of 0.1.0 draws challenges.
- *Odd segments.* A challenge had no timestamp, which RFC 7323 forbids, and an invented window. A check of the wire took that for a clock that fell, 42 times in three one-way cuts. It was also sent after
  a plain freeze, if the fronts had no daemons. It is now a clone of the socket's own next segment (`TestAChallengeHasTheHeaderOfItsConnection`), and the lab's judge makes no exception for it.

No way was found for its byte to enter a stream. It lies before what that very socket has had acknowledged, as read when it leaves, and a client's ACK must first have fitted that socket.

A later review found a false witness, and a keepalive that came too seldom: see [K14](K14-idle-clients-prove-nothing.md).

**The operator's word** now outranks the old sign (`store/hearsay.go`, `TestAStrangersACKsDoNotOutrankTheOperator`, `TestTheOperatorsWordOutranksOnlyASignThatAnybodyCanForge`). The cost: `relay dead` no longer
saves an operator who names a gateway that is on, cut off one way, and without a witness. A `relay` of 0.1.0 still refuses.
A review ran it on a live gateway, 12 s into a one-way cut. With clients that had SACK it was refused, with or without the agent, and all lived. Without SACK it was obeyed, and they were reset.

**Still open (S12b).** The old sign can be forged, as before, and holds off the timer. `TestAStrangerCannotSpeakForAGatewayWithNoWitness` is expected to fail.

- *A gateway of 0.1.0* has no fix. Take one run in which it serves a client through a one-way cut, and another in which it is off, and that client sends the very same packets anyway.
  Nothing that it sends a client depends on a secret that a successor has, so the client can make them up. Every other node sees the same in both runs. To bury it in the second is to reset live clients in the first.
- *Clients without SACK* can now be [tallied](K14-idle-clients-prove-nothing.md#clients-without-sack), which no stranger can forge. We measured whether that could replace the old sign, and it cannot.
  At 5% loss a proof came too late in three runs of three, and at 10% none came, while the old sign was never a second late. That would trade a late reset for lost connections, so the old sign stays for a gateway with no other clients.

**A stopped agent** used to take its word back, since clients without SACK might come later, and the next agent might be of 0.1.0. The tally covers the first. For the second, the word now lasts until the gateway's
holdings are next written, which every agent does when it starts (`TestAnAgentThatStopsLeavesItsWordThatClientsCanBeChallenged`, `TestTheWordOfAStoppedAgentLastsUntilTheNextHasStarted`).
The cost: K14's remainder now applies to a stopped agent as to a killed one. And an agent of 0.1.0 that is started in the middle of a one-way cut inherits a word that its gate cannot keep.

**Review of that.** Both tests fail without it. The one-way cuts, and the stranger's ACKs to a dead gateway, were run again and pass. By reading, holdings that are on their way to the store as the agent stops end its word early, which is as it was before.
The tally had two faults, which [K14](K14-idle-clients-prove-nothing.md) has. No agent of 0.1.0 was run.
