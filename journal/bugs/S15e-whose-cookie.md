# S15e: gateways that share a kernel took each other's cookies

**Found by:** reviewers of S15b's fix.

This was the second half of [S15b](S15b-latecomers.md). Linux has one secret for SYN cookies, whatever the namespace, so on a lab any gateway whose listener has lately sent one takes any other's.

**How it showed,** on real kernels:

| the second gateway | took |
|---|---|
| a new owner | a latecomer that its source had, after one more refused segment, or if it had a half-open socket for the tuple |
| a new owner | a later segment of that stream, once the client had received as much as it had sent |
| an unheard owner | its successor's new client, from the copy of its last ACK |
| the heir of a dead gateway | a first segment that the dead one may have acted on. The client got no reset |

**Cause.** The gate noted what its kernel must not see. Any note that was missing let a cookie through.

**Fix** (`bpf/cookies.h`). It notes what the kernel may see: the flow and both numbers of the exact answer to each SYN-ACK that it sends. Any other segment that could be checked for a cookie is
spoilt, so that the kernel refuses it as another host's would. In a quiet bucket it is only passed on. So a note that is lost can cost a client, but cannot give it to two gateways.

Two gateways that answer one SYN send the same cookie. So a holder takes one from a copy only if the owner has refused it, and the owner then marks it as given up, in case the SYN comes again.
That mark is the one note whose loss is not safe. It takes a million more notes, and then a repeat of the SYN, before the source has acknowledged the first segment.

A gate in its host's first namespace does none of this, so a real fleet still takes a cookie at any rate of SYNs.

**Tests.** Those of `datapath/cookies_test.go` fail without it, but for the repeated SYN, which fails without the mark. `TestALatecomerHasOneGatewayThoughBothSendCookies` is on a lab, over both families.

On labs with a front and with none, 40 clients of both families finished their handshakes after their buckets had left, while a flood drew cookies from both gateways. The source took each, and every byte came back.

**Found by reading.** The gate's refusal was first noted by the acknowledgement alone, as the kernel's is. The copy of an earlier segment could then take that note, and a good answer was given up.
Now the refused segment's own copy carries the news. No test shows that race.

**Cost.** A pinned map of 8 MiB on every gateway. Outside the first namespace, a cookie lasts for one or two million later SYN-ACKs, or copies of a quiet bucket's segments, and no longer for two minutes.
A lab's client that is later than its 10 s is now reset, as on real hosts, where its bucket's new owner used to take it by luck.

**Not taken.**

| option | why not |
|---|---|
| a secret for each gateway | the kernel has no way to set it |
| an offset on the sequence numbers | every segment of the connection would need it undone, wherever it moved |
| a mark in the SYN-ACK's timestamp | some clients have none, and a later segment echoes any value |
| ask the old owner first | new clients would depend on a gateway that is leaving, or dead |
| a Bloom filter | a big enough flood fills it, and then it lets everything through |

## Review

No fault was found in the fix. These were run:

- **Ordinary clients, before and after it,** with cookies and without, in a plain bucket and a quiet one, over both families: a lost SYN or SYN-ACK, every packet twice (IPv4), a lost last ACK followed by data, a FIN or nothing,
  a second segment ahead of the first, Fast Open, `TCP_DEFER_ACCEPT`, and a full accept queue. None that was served before fails now. The few that fail are Linux's own losses with cookies.
- **One more cost.** In a quiet bucket only the exact answer ends a handshake. A client that has lost both its last ACK and its first segment now waits for its own repeat, 0.2 s
  (`TestASuccessorsClientMayLoseItsLastACKAndItsFirstSegment`).
- **An upgrade from e33ec54 and back,** with the pinned maps and `tcp_syncookies=2`, and drains between the two builds: 22,500 new clients, none lost.
- **40,000 SYNs a second,** with either agent restarted in the drain's first second: 300 of 300 clients that took 7.5 s over their handshakes were served, and so were 5,100 quick ones.
- **With the guard off,** its tests fail, and so does the lab's on the build before it.

Two tests needed work:

- Every test's gate is in a namespace, so none ran as a real host's does, where it is the kernel that refuses a latecomer. `TestALatecomerReachesItsSourceBetweenHostsWithKernelsOfTheirOwn` does.
- The lab's test would have failed a machine that was too slow for the 10 s, or whose latecomers had moved before they were counted. It needs 3 s. It now fails, and says so, if that takes over 8. It allows for the move, and also checks that the new owner has none.

Only read: the loss of a mark, and the race above. Where a link hands over packets in batches, the gate may look at a cookie's second segment before the kernel has had the first, and spoil it. The client then repeats it.
