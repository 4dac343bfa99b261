# The urgent byte, and testing repair against a twin

**Found by:** K23, below: the audit; the review of 10ca791 listed it from the record.

## The problem

An audit saw a move insert a byte. Linux offers an urgent byte out of band as soon as any segment brings it, in order or not. The dump
took an offer to mean that the byte was in the queue, at the place where `SIOCINQ` stops. So a byte that came early was restored at the
end of the unread data, and once the peer sent the real one, the copy became ordinary data.

`SIOCINQ` cannot tell "the urgent byte is last in the queue" from "it is not in the queue". The dump needs the queue's true length.

| way to get it | |
|---|---|
| turn `SO_OOBINLINE` on for a moment | At the head of the queue, that changes what a segment that slips in does to the stream. |
| `TCP_INQ` | It needs a read that succeeds, and at the mark a signal makes the read fail. |
| refuse any socket that is offered an urgent byte | The simplest, but a client that sends one and stops reading would hold up a drain. |
| `sock_diag` | Chosen (e86965e). It changes nothing, and costs one request for a socket with unread data. |

Only the last was built.

## The test

`TestTwins` draws a script of 20 to 120 steps from a seed: writes, reads, urgent bytes, closes, packets delivered, lost, reordered or repeated,
and moves or aborts. It plays the script on real sockets, with its moves and without, and compares what the applications read. The run fails unless
moves came at each of ten awkward moments. A seed fixes the steps, but not the kernels' timers.

On the old code, 48 of the first 600 seeds failed. It then found two things that nobody was looking for.

**Linux garbles the urgent byte by itself.** In 3 of those 600, the twin that never moved was offered a wrong value. Once the mark is known, the kernel
takes the byte from any segment whose offset fits, and for a segment that starts just past the mark, that is a byte of its header. The queue
still has the right one. A move made this worse: it put the wrong value in the queue, and a later urgent byte would then put it in the stream. So the
dump reads the real byte, for which it does turn `SO_OOBINLINE` on, but never at the head of the queue. Without that, 1 of 3,000 seeds failed.

**A window can shrink behind the peer's last segment.** A receiver that runs out of memory shuts its window, which leaves `snd_wl1` beyond its edge.
Repair mode refuses such a state, so the handoff aborted. This took 3 of some 29,000 seeds. The value is now cut to the edge.

## Wrong guesses

Some seeds took 10 to 15 s, which looked like a stall caused by the move. Unmoved twins did the same: with a receive buffer of 2 KiB,
Linux can settle on a window below one segment, and the sender then waits 200 ms for each. The scripts' buffers now start at 4 KiB.
One seed of 30,000 (15636) still does it, with 4 KiB and no window scaling, and only in the twin that moves: its window stays at 80 bytes.
The stream is right, but slow. A restored socket guesses that the peer's segments hold 88 bytes, so it took one of 117 as typical, judged from its
overhead that the buffer holds little, and cut its window clamp from 5,120 to 1,152. We left this. Priming the guess would take a forged segment and a read
in every move, and we have seen it matter only where the application fixed its buffer at a few segments.

## With SO_RCVLOWAT (K23)

A signal at the urgent byte still gave `EAGAIN` while less than the low-water mark lay behind it, since the poll that checks an `EAGAIN` honours that mark.
We first took this for the wait that the option asks for. But the message as a whole may have reached the mark: a read stops at the urgent byte, and the rest was then never returned.

The poll now asks for `POLLPRI` too, and if it finds only that, the read is repeated once with all signals blocked. Only a socket with an urgent byte pays for it.
`TestASignalDoesNotHideWhatIsBelowTheLowWaterMark` failed within 30 rounds before.

**Review.** `POLLPRI` ends once the application has taken the urgent byte with `MSG_OOB`, but the kernel still stops there, so the bug came back in the first round
(`TestASignalDoesNotHideWhatFollowsAnUrgentByteThatWasTaken`). The read now asks `SIOCATMARK` instead, which is the kernel's own condition. That costs one more system call for each read that finds nothing.
