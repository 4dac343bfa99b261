# A smaller gate

## The problem

An agent with its maps was to fit in 50 MB. Empty, the maps alone took 103 MiB, by the kernel's own count (`TestAnIdleGatesMapsAreSmall` prints it).
A hash map takes 16 bytes for each entry that it could hold, even if it allocates on demand. An LRU map allocates every entry too.

## What each change gave

| change | MiB |
|---|--:|
| `ended`, `flows`, `undecided`, `taken` and `moved_openings` are tries | 36 |
| so are `holders` and `awaited`, which were LRU maps. They are by bucket, so they now have room for every one | 7.3 |
| so is `destroyed`. The agent drops the older half of 131,072, where the kernel kept 65,536 | 5 |
| so are `ports`, `listed_ports` and `unclosed` | 3 |
| a shut window is kept with its socket. Only 65,536 were remembered | 7 |
| `last_sent` is by the flow's hash | 2 |
| `due_answers` has one row on a host with a kernel of its own. A lab's gateway keeps it | 8 |

That leaves 37 MiB on a real host, and 45 on a lab, with a map that was added meanwhile. No capacity fell.

A trie (`LPM_TRIE`, with whole keys) takes nothing while it is empty. Its entries are never reused under a reader, so a flow's route is no longer read twice.
The price is a search of about 18 steps among 200,000 entries, where a hash has one or two.
With that many routes for single flows, a segment out takes 3.5 to 3.8 µs, where it took 1.5 to 1.6, and to set a route takes 4.5 to 5.7, not 2.5 to 2.8 (`BenchmarkManyFlowRoutes`, three runs each, on a busy machine). Only stragglers have such routes.

An entry that cannot be allocated is an error to the agent, as it was for the hash maps: it does not take the step that needed it. The gate itself allocates in two places.
An open port's socket that it cannot note fails the next drain. A shut window is noted again with the answer to each probe.

The agent also kept the parsed programs, 8 MB of allocations, in case it had to load one again; it now parses them again. And it let its heap gather 32 MB of garbage, to spare the freezes. It now collects while it is quiet: 34 MB of its own pages became 12.
At first "quiet" meant under 200 KB of allocations a second, and that never happened, since its chores take 330.

## What lost

| option | why |
|---|---|
| Swap in a larger hash map when one fills | The swap waits for every running program, and the copy would fall in a freeze. Not built |
| Size the maps by the host's memory | It gains nothing on a large host, and takes capacity from a small one |
| Rows of an array in place of the LRU maps | About 12 MiB more, but a row forgets sooner than the whole map would. Not built |

## What went wrong

A trie's key has its length in front, so each search copies the key. As a compound literal that copy had no end to its life, so the copies shared no room, and overflowed the 512 bytes of stack.
Even as variables they left none to spare, so the gate's branches became functions with their own stacks.

Linux 6.1 reports what a map could hold, not what it takes, so the test skips there. Older kernels also ignore `BPF_NOEXIST` in a trie, and replace nothing in a full one.

## What is left

`last_sent` 6 MiB, `kept_resets` 5, `openings` 3.6, and ten maps of about 2. An idle agent on a lab has 11 to 14 MB of its own, and 28 MB of its program's pages, which agents on one machine share.
So **50 MB is missed:** it is about 52 on a real host and 60 on a lab, without those pages.

Loading a gate took about 0.1 s of processor time before these changes, half of it in making the maps. It was not timed again.
