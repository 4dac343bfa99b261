# The sixth check's judges, read again

A review of [the sixth check](promise-check-6.md). Only its summaries and chaos's logs were still there, so the audit's rounds could not be traced from their records.

## Chaos: the judge was wrong

A front sends one packet to two gateways only when the second is a copy for a holder, which must not answer. The old record did not say which was which, but it has their order.
Of 23,387 copies in one run, 23,336 came after their packet. In each of the four failures the first went to a gateway with a fault, and the judge blamed the second.
That gateway was frozen in 3892416 and 3620374, flapping in 5777564, and cut from the front in 8102185.

- **Seed 8102185** was played again with the same options, and passed. The old judge passed that record too, so the replay does not tell them apart.
- **A planted fault.** Gates were built to drop the resets for one port in eight, 34 s at a time. Both judges read the same record of 122 dead hosts' clients. Both reported the same three, all on those ports, and the run failed.
- Fronts that send only the copy were planted too, but no dead host's client met that. Only `TestAFrontsCopyIsOwedNoResetAndExcusesNothing` shows that it is caught.
- **Copies with no original.** There were none among 34,630 in three runs, at loads of about 40 to 200, leaving out the planted ones. None was 1 ms from its original.
  The first 17 remain unexplained. A `queue` fault cannot be the cause, as was guessed: it slows only what a gateway sends.
  The judge allows the original 1 s, not 50 ms, and looks only at a dead host's clients. Where it is lost, the old judge raised the same alarm, unless the holder had a fault.
  To excuse that would also excuse a front that sends only the copy, so the judge was left alone.

## A process for each round is sound

The audit exited 1 for a round that failed, one that was killed, one that exited 2, one whose control was held up by SIGSTOP, and a pattern that matched none. Each was run.
The clients, seeds and lanes are the same, and bursts go by the shared clock. That was read. A round had 4,338 connections on average before, and 4,592 after.

## Two moves that look like one: the judge was wrong

A gateway was frozen, thawed, and drained as soon as it had its buckets back, while its kernel was polled. 91 connections went from one successor to another gateway with no segment from it.

- 67 had a socket there in between, and were quiet. That is what the check inferred.
- 24 never had one. They were in TLS handshakes, stayed behind, and then followed their bucket to its latest owner. That explains a change in `return-alone` that took 4 ms, too short for two handoffs.

P2 allows both. The audit now accepts such a change only if the bucket was that gateway's when it left, by its gate, and the connection could have been taken back, as before.
A command from that gateway must also have run since it returned. The change uses up both the return and the command.
`TestJudges` has eight near misses that must still fail. This change has not had a second reader.

## The list's checker missed two rounds

Neither miss is Relay's, and the checker was not changed, so it can miss them again.

- `half-open`, P39, 4 connections. It wants each change of sender to be one operation, so it has the same fault as above. That these four were such is inferred.
- `workers`, P23, 11 clients. It stops a worker, runs `ss -p`, and only then kills it, all in a span where nobody may wait. New clients that the kernel gave to the stopped worker waited, one for 4.7 s.

**`ss -p` reads every descriptor on the machine.** That took 2.2 s here. The audit now reads only those of one gateway's workers, which with a plain `ss` takes about a tenth of that.
A round whose drain has still outrun it fails as before. Chaos still uses `ss -p`.

## Not traced

These fit the summaries, and are not proved. A connection that breaks or ends late now also tells its longest wait for an acknowledgement, and the backend's slowest answer.

- `poor-successors`. The client ended about 145 s after the freeze began. With a timeout of 0.28 s, that is its ninth retry. But the seventh and eighth came after the thaw, and both must then have been lost, on a path that loses 1%. That is unlikely. A round trip measured across the freeze would lengthen the timeout, and one loss might then do. **A fault of Relay's is not ruled out.**
- `proxy-log-crashes`. The proxy gives the backend 15 s. The audit's backend publishes one item at a time and waits for each, while the log is killed three times running.
- `rack3-dies`. Both clients had taken 0.9 and 2.6 s to connect, before any fault, which lengthens TCP's timeout to seconds. Both then waited at about the time that a front died, which may cost a packet.
