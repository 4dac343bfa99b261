# Reading a quiet socket in place, and closing it later

**The problem.** After the handoff's first step the source's agent still spent 80 to 90 µs on each connection ([on 32 cores](../measurements/step-one-on-32-cores.md)). A third was some 36 system calls on a descriptor that it had to be sent:
checks, repair mode, and ending the old socket. Nearly all of those sockets had nothing in either queue.

**The method.** `relay lab bench --floor=false --burst=false --connections 16000 --buckets 2048 --busy 10 --rate 200 --size 400 --round 3s --window 4s` under `perf record -g`, on five cores of a busy host, less the control.
Three builds ran in turn, with seeds 1 and 2. The host's speed drifted by a quarter, so the target's agent, which no step touched, is given as a yardstick.

| µs for each connection | the source's agent | the targets' agents | the ratio | the source's worker: lending, releasing |
|---|---|---|---|---|
| before | 58, 64 | 72, 81 | 0.81, 0.79 | 3.6, 8.0; 5.3, 8.8 |
| **in place** | 36, 45 | 74, 92 | **0.49, 0.49** | 5.3, 12.9; 5.6, 14.8 |
| **and closed later** | 40, 50 | 83, 97 | 0.48, 0.51 | 6.0, **3.9**; 7.0, **3.7** |

So reading in place takes 23 µs from the agent, and gives the worker 6, mostly because it now holds the last descriptor. Closing later takes 10 out of the drain. **Those 10 are still paid,** half a second after it, where the bench does not count them.
On five shared cores the drain took 1.5 to 2.0 s with every build, and neither step showed in that.

On 32 quiet cores, with 60,000 and seeds 8511 to 8513, the source's agent took 53, 47 and 43 µs in place, where it had taken 80 to 84. With later closes too, a move took 302, 293 and 312 µs, against 380, 320 and 285 without:
**no gain that the bench can show.** The drain took 2.4 to 3.5 s.

## Who reads what

| option | | verdict |
|---|---|---|
| The worker sends `TCP_INFO` and its clock, and a program with no licence adds the sequence numbers. | This was the prototype. It has no peer's MSS, largest window, `snd_wl1`, `rcv_wup` or clamp. It cannot see the cookie, the owner, a key, or a segment that is still in the link's queue. Each would be a guess, or the worker's word. | not built |
| The program reads `struct tcp_sock`, through BTF. | It needs `CONFIG_DEBUG_INFO_BTF` and a licence that is compatible with the GPL. It takes 2.4 to 3.6 µs for a cold socket, with its mark and a second look. A test finds its snapshot equal to repair's in every field, on Linux 6.1 and 6.12 too. | **chosen** |

The worker only guesses whether a socket is quiet, by `SO_MEMINFO` and its state. Input can come between the yield and the hold, so the program decides.
To leave such a socket as a straggler would have cost it a second freeze. So the agent asks its worker for the descriptor, inside the dump. At 500 to 2,000 bytes a second, with a few clients that talk every 10 ms, 7 and 10 of about 135 handoffs did.

The core knows none of this. It still keeps an entry and a loan for each group, and takes about 4 µs for them.

## What each check became

[The manual](../../docs/design/tcp-state.md#quiet-sockets) has the table. Three needed thought.

**Whose socket it is.** A descriptor was proof. A cookie is not, since cookies come in order and a leg's port names no service. So the socket must also belong to the worker's user.

**Whether it was dumped.** A new agent releases a suspended socket if it is in repair mode and was destroyed or committed. Otherwise it resumes it, since a socket that its client reset still has input.
The worker could have said that it lent in place. But a yield that crosses its `Resume` is never fenced, and would then pass for one that had left. So the program marks the socket with the handoff's number, for about 1 µs.
Those marks are in a pinned map, and repair mode was not. We saw only later that removing the pins loses them. A socket that was destroyed, in a handoff that committed and did not leave it behind, is now given up with no mark.

**Ending the old socket.**

| option | verdict |
|---|---|
| The worker closes it. | It sends a FIN, and repeats it after the bucket may have returned. |
| The worker resets it. | Only the fence keeps that in, and repair mode was silent even if the fence failed. It takes 5 µs at once. |
| The ledger keeps it, and its bucket may not return until it is closed. | Every way in which a bucket can return would need the rule, across restarts. Latecomers and copies would find the socket meanwhile. |
| **The worker binds it to a device that does not exist.** | One call, which needs no privilege and cannot be undone without one. The socket has no route, no lookup finds it, and a new socket can take its addresses. |

With the last, a close may come at any time, so putting it off is the worker's own affair and is in no protocol. A queue holds the descriptors, and each new connection closes one first, so a worker never has more than it had.
The price is that `ss` lists such sockets for a moment.

The agent still waits for the worker to confirm, and looks again. The look alone would not do: a socket that has ended by itself is not found either, and its worker may still hold its cargo.

## What failed, and what is left

- Two tests stopped biting, because a quiet socket needs no descriptor and is never in repair mode: one that runs a source out of descriptors, and one that binds a lent socket. They now start an agent that has no BTF, which also tests that.
- No pair of the edge's was read in place at first, and every test passed. The library called each leg that it dialled touched, which had never mattered. A test now counts them.
  Looking for that, we found that a dump also checks a leg's route, in a wrapper that reading in place went round. It could not have shown until legs were quiet, and the same test now covers it.
- The simulation took a group whose sockets had all been reset as given up. That hid a planted bug, which left no note of a destroyed socket. For groups in place it now goes by the notes alone, and checks that no cargo is served after it has left.
- `BPF_CORE_READ_BITFIELD(&tp->rx_opt, x)` adds the inner struct's offset twice. Name the field from the outermost struct.
- We looked for a timer in the freeze, and found none. With idle cores a handoff of 54 took 5.5 ms: 1.7 for the yield, 0.5 for the dump, and 3.3 from the Prepare to the decision. With the lanes open on five cores it took 11.
- The agent's 36 µs have no large part left: the loop 10, the streams 5, the link 3.5, the program 3, making snapshots 3, and scheduling and collection most of the rest. The loop would now bound a drain at about 100,000 a second.
  One buffer for a handoff's snapshots saves four allocations each, and was not timed alone.
