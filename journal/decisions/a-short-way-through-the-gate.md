# A short way through the gate

## The problem

Under the bench's load the gate took 2.1 µs for a delivery's packets out, and 1.5 for those in. The aim was 1.0 each. Run in a loop, the same program takes 0.4 µs out.
So the cost is not instructions but cold caches: some 50 µs of other work lie between two packets. Only a profile of a running fleet shows that. `scripts/packet-cost.sh` takes one.

## What each change gave

These are single runs of 8,000 connections (12,000 for the first) on four cores of a busy machine. So each figure is a share of the time in `tcp_sendmsg`, which on a lab has the whole network in it.
The first row already has [the tries](a-smaller-gate.md).

| after | gate out, % | gate in | front |
|---|--:|--:|--:|
| nothing | 4.9 | 6.7 | 3.9 |
| a bucket's traffic is one word of an array, not an entry of a hash map | 3.5 | 6.0 | 4.1 |
| an ordinary segment has a short way of its own | 2.5 | 4.8 | 4.1 |
| SipHash is a loop, not 550 instructions in a row | 2.3 | 4.6 | 3.9 |
| the front has a short way too, and its fallbacks are a trie; IPv4's Ethernet type is not rewritten | 2.4 | 4.4 | 3.4 |

For each delivery, from the first row to the last: out 2.1 to 0.9 µs, in 2.9 to 1.7, the front 1.7 to 1.3. So on that machine **the aim is met out, and missed in.** No alternating runs on a quiet one were made.

We had guessed that the lookups of `flows`, `destroyed` and `shut_windows` and the second parse were the cost. The meter was half of the way out: the agent empties it twice a second, so packets kept allocating.
The loop's gain is within the noise. It stays because the programs are a quarter smaller.

## What is left

Out, two cache misses are over a third: the bucket's route, and the word that tells a second try. In, a third is the search for the socket, and a sixth is the kernel's taking off the tunnel.
That search brings the socket into the cache for the stack, which looks for it next. To drop it would mostly move the miss out of the gate's figure, and the gate could not tell a late segment from an open connection's.

| not built | why |
|---|---|
| Reading headers in place | The copies are under 5%, and a driver may leave the headers in pages |
| Metering one packet in sixteen | The balancer would take the noise for a swing |
| A meter for each processor | A megabyte for each |

Holding and replaying were left alone. In one profile of a drain, releases were 0.7% of the agents' time, and all `bpf` calls 1.9%.

## The price

The short way repeats the conditions under which the other steps do nothing. A new step that concerns an ordinary segment must be named in `gate/ordinary.h`, or it will not run.
A segment that is held or forwarded is parsed and hashed twice.
