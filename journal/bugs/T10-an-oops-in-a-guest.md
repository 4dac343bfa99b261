# T10: a guest's kernel wrote over its own memory

**Found by:** a run of the tests, and then by CI.

## How it showed

Twice a 6.12 guest of `TestSuites` stopped at a `BUG` in a buffer that it had just made: once in `mld_newpack`, and once in `skb_put` under a plain UDP send.
The reports had `EFLAGS: 90083606` and `95acc686`, with bits that no processor sets. The second is the low half of an address, close to that buffer's. Both have the direction flag set.

## Cause

QEMU 7.2 works flags out late, from the last operation's kind and its operands. For `CMPXCHG16B` it does not store the kind first, so it may use an older one.
Just after an interrupt, that one says "the operand is the flags". Linux's allocator adds an object's address to an offset, and then runs `CMPXCHG16B`. So the address becomes the flags.
It does harm only if a second interrupt comes before the next instruction that sets them, which is why it is rare. Then the direction flag may stay set, and `memset` runs backwards.

None of this takes Relay. Guests that only sent to a socket pair, under about 7,000 timer interrupts a second, ran for 200 s:

| processor | guests that crashed |
|---|---|
| `qemu64` | 3 of 4, each with such flags |
| `qemu64,cx16=off` | 0 of 4 |

## Fix

Guests get a processor without that instruction, and Linux allocates without it. No test's limits, timing or load changed, and nothing is run again after an oops.

`TestAGuestsProcessorKeepsItsFlags` runs the faulty sequence in a guest whose processor offers it. Before the fix it got `0x95ac0602` for `0x286`. A real processor passes.

## What failed

The first time, we suspected the emulator and left it there. A first stress, with sleeping processes for its interrupts, crashed nothing.

## Cost

Guests no longer run the allocator's lock-free path, which Relay has no part in. The stress ran as fast with either processor.
