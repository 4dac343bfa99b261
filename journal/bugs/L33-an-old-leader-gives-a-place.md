# L33: an old leader gave an unsubscribe its place in the log

**Found by:** a tester, from another tester's lead.

**How it showed.** The leader of a NATS cluster was cut off for 7 s. The next one confirmed three messages, and then a backend answered `unsubscribe`. As the cut healed, the client left the channel without them, and stayed open, in 4 runs of 8. That breaks P89.

**Cause.** `HeadAt` took the log's description from any member that answered, and counted every message that the member lacked as later than the answer.

**Fix.** It makes the checks that `Head` makes, and asks again if the answer lacks a message that is known to exist. After four such answers it leaves the range as wide as it was, since a log that has lost messages would give them for ever.

**Test.** `TestAnOldLeaderDoesNotSayWhatTheHeadWas` fails without it, in all three cases.

**Cost.** The answer waits until the old leader stops answering, and each try makes a new link. Where the range stays wide, a channel begins early or ends late (L6e).
