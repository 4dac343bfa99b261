# A tunnel that the kernel can merge, and its tag

**Two problems, one header.** The kernel cannot merge the packets of a UDP tunnel that it does not know, so on a real card the gate and TCP ran 736 times for a MiB, and not 32. The lab hid that, since its veths pass whole batches.
And anybody who could use a node's source address could forge the tunnel (V47). The header cannot grow: every open connection's segments were sized to fit it.

## The bits

VXLAN-GPE's header has 8 bytes, as ours did. GRO compares all of them and both UDP ports. It reads only the version, the flags P and O, and the next protocol. It does not compare the outer IP ID, where a copy has its question.

| option | bits of tag | |
|---|--:|---|
| every field in the 51 free bits, and the tag in the source port | 15 | too short, and two copies with different questions would merge |
| hops in place of the next protocol, when there are any | 21 | only a front's own packets merge, which is nearly all. A copy can never merge with anything |
| that, with epochs modulo 2^22 | 28 | a gate would have to guess the epoch that a challenge is hashed with |
| that, with the tag's other bits laid over the epoch's top 14, and a bound on the result | 31 | **kept.** Every epoch is exact |

The bound is 2^18 above the gate's own epoch for that bucket. One loss of the store raises an epoch by 205,824 at most. A gate that is further behind than the bound drops that packet, which matters only to a straggler that has stayed through all those epochs.
The low 18 bits stay in the clear, so a capture still shows the epoch.

The tag covers the flow and both ends. It does not cover the clock, since the source port must not change within a flow, and a second hash would double the cost.

**Only the door knows.** The gate unseals a packet once, and all else sees the old header. So the hold, its kept tries and every clone are the same in both builds, and a hold may span a change of key. What comes back from the hold has a mark, and is not checked again.

**The change of format needed no steps of its own.** A key of zero, which is what a fleet of 0.2.0 has, stands for the old header. The three confirmed steps of the first `relay rekey` are then: accept both, send the new, refuse the old.
A new fleet starts with its hash key in both slots, which signs the signals just as zero does.

## The trap: a merged batch cannot be cut again

The first experiment only delivered. But the kernel's GRO for GPE, unlike that for GRE, FOU and Geneve, does not set the inner MAC offset, from which segmentation takes the tunnel's length. We found that by reading its source.
With the cutter off, a forwarded batch of eight is dropped whole as it leaves, in both IP families. The test sends raw frames, since a veth may carry the right offset over from the sender.

| option | |
|---|---|
| take the tunnel off, and put a new one on | `bpf_skb_adjust_room` refuses a packet that is marked as encapsulated, and on 6.1 no helper clears that |
| Geneve or GUE, which set the offset | our host's kernel has neither, so nothing could be tested |
| GRE, which needs no device | not UDP, so every firewall rule and the spreading of flows would change |
| let the VXLAN device unwrap it, and wrap it again there | it would cross the host's firewall, and the device would have to accept packets |
| unwrap it, and send it over a veth pair with no offloads | **kept.** The header rides in the Ethernet source and the mark |

One rule decides: a front's batch that the short way does not take is cut. So a bucket that is in a handoff, or has a holder, costs about what it did before, and two more passes through the backlog.
A single packet can overtake a batch that is being cut, by some microseconds. An upload at 20 MB/s through 100 holds, with 1,990 batches cut, had no retransmission in two runs.
The links exist only where the link has GRO on, so a plain lab is as it was. `--gro` gives a lab, or chaos, packets of a wire's size.

**The idle device** would unwrap true GPE from any link, and hand it to the stack past the gate. Our packets have the flag I clear, so it refuses them, and a filter that outlives the pins drops all the rest. The test shows that such a packet does get in without the filter.

## What each step gained

These are from a profile that gives each sample to the host that would really do that work, on three cores of a busy machine. HAProxy 2.6 had a host with no part of Relay, and took turns with the edge.
Packets were of a wire's size. Each row of the edge is the same build, with one thing switched. The agent was stopped, and adds about 0.8 µs to a message.

| µs for a MiB, downloaded at 200 MiB/s | the gateway | of that, the gate | the front | all | HAProxy | ratio |
|---|--:|--:|--:|--:|--:|--:|
| `relay-merge` down | 3,103; 3,085 | 473; 461 | 76; 71 | 3,179; 3,155 | 1,758; 1,766 | 1.8 |
| `relay-merge` up | 1,803; 1,771 | 87; 108 | 71; 70 | 1,874; 1,841 | 1,715; 1,772 | **1.09; 1.04** |

The aim of 0.9 is missed. What is left over HAProxy is the receiving, at 640 µs against 350. The tag's own cost was not measured apart.

| µs for a message of 100 bytes, one run each | the `notrack` rules | the gateway and the front | HAProxy |
|---|--:|--:|--:|
| both copies of the rules, **as shipped** | 1.4 | 27.4 | 23.9 |
| only that in nftables, beside an empty legacy table | 1.3 | 26.2 | 21.5 |
| only that in the legacy table | 0.5 | 25.4 | 23.6 |
| an empty legacy table | 0.2 | 23.8 | 21.8 |

**The rules' aim of 0.5 µs is missed, and they are unchanged.** A rule already ends its chain, and a packet meets three at most, so the time is probably that of entering nftables' interpreter with cold caches.
Only dropping that copy reaches the aim. But each copy covers a flush of the other while no agent runs, and 1 µs in 27 does not pay for that hole.
One table that a lasting socket owns would survive both flushes. It is the dearer kind, so it would save about 0.4.

## Counting truly in the lab

`relay lab edges` gave 32.5 µs against 39.7 for a message, since it charged HAProxy for the gate and Relay for no front. It now gives each link a kernel thread, whose time can be read with no profiler.
These are its two runs with those threads at a real-time priority, on five cores of a busy machine.

| CPU, µs | relay-edge | HAProxy | ratio |
|---|--:|--:|--:|
| a small message | 65; 63 | 38; 38 | 1.7 |
| a MiB downloaded, with the proxy's core full | 3,660; 2,990 | 3,920; 3,220 | 0.93 |
| a MiB uploaded, likewise | 4,040; 3,510 | 3,990; 3,910 | 1.01; 0.90 |
| a new connection | 1,370; 1,250 | 930; 790 | 1.5 |

It disagrees with the profile, which gives 1.15 to 1.2 for a message. We think that the waking of threads is why, since Relay wakes them on two hosts. We did not confirm that.

**What failed.** At an ordinary priority the threads let a veth's ring of 256 overflow, and both proxies stalled for 220 ms with no drain. In one such run, 481 of 8,000 clients had no answer to their last `PING` in time.
A second run had 24,000 drops at the front's ring and 8,000 timeouts, and every answer. The cause is [below](#what-testing-it-found).
The threads now end before the drain, whose p99 stall then fell from 226 ms to 34. A lab with `--gro` still has those rings, and can drop a burst that a plain lab would carry.

## What testing it found

**An agent that failed to tend the links switched the cutter off, even if it had also failed to delete `relay-merge`.** Both need a descriptor and a right, and the write to the map needs neither.
The kernel then went on merging, and each batch that was forwarded was lost, for a minute or more. We found that by reading. The cutter now goes only once the device has surely gone.

**The unanswered `PING`s are very probably the lab's ring.** We ran `lab edges` with its threads as they were then, and read the clients' sockets every 2 s. All 8,000 send at once, so those that lose a packet also try again at once, and overflow the ring again.
About 1,200 had backed off twice or more, then 424 four times, and 116 five times. The ring toward the front dropped exactly 116 in that wave, and no gate dropped any.
Those were answered after about 13 s. One wave more would have come after the clients' 20 s of patience. That run itself lost nobody.
