# V63: three hangs that were never traced (open)

**Found by:** earlier audits and checks, once each: [a moved, half-closed client](../decisions/late-syn-acks.md) that hung; [one that got its bytes 122 s after a thaw](../reviews/promise-check-6-review.md); [a drain of 102 s](T16-a-drain-outlasts-the-linger.md).

**Tried.** The audit's round in which the first showed, `overloaded-link`, ran with seeds 1 to 4: 12,750 connections, and 3,644 changes of sender. Nothing hung, and every round passed.
Each took under 55 s, where the drains alone took 184 s when it showed, so the runs were not as hard. The other two were not tried.

**The half-closed client, again.** On three gateways, each client sent up to 150 KB to the echo, half-closed, slept up to 12 s, and read. Receive buffers were from 4 KiB up. Every byte was checked.

| path | drains | moved | clients | wrong or cut | longest wait for a byte |
|---|---:|---:|---:|---:|---:|
| clear | 66 | 2,206 | 2,270 | 0 | 0.07 s |
| two links of 4 Mbit/s, 3% loss, light load | 42 | 739 | 815 | 0 | 8.6 s |
| those links with no loss, overloaded | 12 | 557 | 1,981 | 0 | 166 s |
| the same | 2 | 344 | 2,015 | 0 | 133 s |
| the same, as a control | 0 | 0 | 1,782 | 0 | 183 s |

So the symptom repeats on an overloaded link, and needs no move. We looked at eight such clients after 40 s of silence. Each had one socket, with its retransmission timer running, and seven had been retransmitted 58 to 99 times into the full queue.
All finished in the end. The audit that first saw it had ended sooner. That fits TCP's own starvation, though its record is too thin to prove it.

No cause is known for the other two, so there is no test.
