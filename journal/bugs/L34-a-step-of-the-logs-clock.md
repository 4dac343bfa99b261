# L34: a step of the log's clock dropped messages at a subscribe or an unsubscribe

**Found by:** a tester, from another tester's lead.

**How it showed.** The router was paused for 1 s, and the log's clock stepped by 2 s meanwhile. After a step forward, a new channel lacked messages that had been confirmed since its request. After a step back, an old one lacked its last.
The client stayed open. That breaks P11 and P89. It was shown with a NATS that was built so that a signal steps its clock.

**Cause.** `HeadAt` read the log's clock afterwards, and compared it with stamps from before the step.

**Fix.** A client compares each reading of the log's clock with its own monotonic one. A proxy takes a reading every second, and at each new link. Where two disagree, it keeps the earlier, with the last message that may have been stamped by it.
`HeadAt` widens its range to every setting that may have stamped a message in it. A new leader whose clock differs is a step too.

To give up the search, and keep the whole range, would lose nothing either. But every channel would then be out by as long as the log had been away.

**Test.** `TestAStepOfTheLogsClockHidesNoMessage` fails without it, in both directions.

**Cost.** No new request. Around a step, a channel may begin early or end late by as much as the step (L6e). A step that is undone before the next reading is not seen.
