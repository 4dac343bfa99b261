# A guest ran a breakpoint that was gone

**Found by:** CI, in `TestUpgradingTheKernel`, after two runs that passed. The fault is the emulator's, and Relay did not change.

## How it showed

The guest had rebooted into Linux 6.12, served again and taken 27 connections. The next drain into it failed after 7 s with "gw2: it is unreachable".
Our first guess was a stale link to the old boot, or a dial's back-off. But the refill had just used that link, and the guest's console ended like this:

    Oops: int3: 0000 [#1] PREEMPT SMP NOPTI
    RIP: 0010:udp4_gro_receive+0xf6/0x370
    Code: ... 80 63 47 fe eb <1e> 31 c9 ...
    Kernel panic - not syncing: Fatal exception in interrupt

So the guest was dead, and the drain was right to fail. The byte that trapped is `eb`, a jump, and not `cc`.

## Cause

That jump looks like the static key that the first UDP tunnel switches on, and a starting agent adds a VXLAN device. Linux changes such code while it runs:
it writes `int3`, then the rest of the instruction, then its first byte. Until it has finished, it treats that `int3` as the new instruction.

With a thread for each processor, QEMU 7.2 can translate the `int3` on one just as the other overwrites it, and keep the translation. Linux then meets an `int3` that no patch claims.
That mechanism is our reading of what follows. We did not step through QEMU.

None of this takes Relay. In a bare guest, one processor ran `yes | dd bs=1` while the other switched `kernel.sched_schedstats` on and off:

| kernel | without the fix | with it |
|---|---|---|
| 6.12 | The same panic, within 15 s | 2,810 switches in 30 s, and 12 stale breakpoints |
| 6.1 | A script of 30 s had not ended after 60, and there was no panic | 218 switches in 25 s, and 45 stale breakpoints. Many came in pairs, perhaps one for each processor. |

It had been [seen once in a boot](../reviews/restored-tests.md#a-guest-that-panics-in-its-boot), and such a guest was booted again. That mended one input: the kernel also patches itself for an agent, a firewall's rule or a module.

## Options

| option | result |
|---|---|
| One processor | No race. But on a busy host drains into the guest took 21, 50 and 59 s, with up to 320 aborts. With two, on that host, most took 5 to 25 s. |
| Two processors on one thread | Drains took 20 s [when it was tried](../decisions/linux-6.1.md#guests). The guests of `TestSuites` run so, and do not have the race. |
| Switch on every static key before the second processor starts | Not tried. The list would be out of date after the next change. |
| A newer QEMU | Not tried. Debian 12 has none without another source of packages. |
| Have QEMU's debugger undo the trap | Chosen at first. The guest keeps both threads, so the tests' load, timing and limits stay as they were. |

## The first fix

The guest boots on one processor, says where `kprobe_int3_handler` is, and starts the second once `lab/guest` has a breakpoint there. Only an `int3` that no patch has claimed gets that far.
The debugger writes the byte at the trap's address back, so that QEMU translates it anew, and has the processor run it again. The second boot after a panic is gone.

A real `int3` is not hidden: after 100 traps in a row at bytes that are still `cc`, the debugger leaves. A program that held one died of `SIGTRAP`, as it should. Every other oops ends the guest as before.

`TestAGuestOutlivesPatchingItsKernel` runs the stress on each kernel until a stale breakpoint has been met, or for 24 s.
On two cores it met one in each of 20 boots, and without the fix it failed. On one core it met none in 12 boots, so there it shows nothing.

`TestUpgradingTheKernel` also passed with that key switched every second throughout, and its guest was spared 3 times.

**The cost** was lost in the noise of a busy host. In one run of each, side by side, the four drains into 6.1 took 88 s in all without the debugger and 72 s with it, and those into 6.12 took 66 and 98 s. The whole test took 550 and 610 s. In CI a drain takes about 2 s.

## The cure: one thread

A study of an older build then saw a guest of 6.1 hang 6 s into its boot, with both processors in a soft lockup. It forced such hangs by adding and removing `clsact`, in two runs of three,
and QEMU 10.0.2 panicked as 7.2 does. With one thread, none of four runs hung. The debugger could undo only a stale `int3` that reached one handler, and we could not show that the race has no other outcome.

So no guest has two threads. The one that serves clients has one processor, and the debugger, the late start of the second processor and 150 lines are gone.
`TestAGuestOutlivesPatchingItsKernel` now stresses the guests that still have two processors, on one thread, for all of its 24 s.

**What failed.** The first run of `TestUpgradingTheKernel` on one processor, on a host with a load of 100, ended with "nowhere to go". That was the product's fault: see [T35](T35-a-drain-swamped-a-slow-target.md).
With that fixed it passed four times of four, and `TestPairsMoveToAndFromTheOldestKernel` and `TestUpkeepUnderSystemd` twice each.

**The cost.** Sixty clients that talk without rest fill one emulated processor, and half of QEMU's time then goes on finding its translations again after each switch of process.
On two or three cores of that busy host, `TestUpgradingTheKernel` took 365 to 465 s, where CI had recorded 195. Those tests now hold four cores and not eight. Races between two processors of a guest are left to `TestSuites`.

## Another chance failure in those tests

`TestPairsMoveToAndFromTheOldestKernel` counted the guest's connections to the backend, and wanted exactly its 12 legs. But the edge's health checks go there too, every 2 s.
We found that by reading. Asked 150 times in a row, the guest once said 14, and the two more came from the gateway's own address.

The count now leaves out that address, which no leg that can move has, and the sockets that are only waiting to be closed. It said 12 all 150 times. It is still exact, and a check can no longer stand in for a missing leg.
