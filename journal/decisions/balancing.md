# Balancing

## The problem

`relay rebalance` counted connections. A gateway whose clients all follow one match has as many as any other, and three times the
traffic. It has to be cooled within 5 s, in a fleet of 500, without moving connections back and forth.

## Counting in the gate

| option | memory on each gateway | to read | |
|---|---|---|---|
| an array by bucket | 16 MiB | only the 2,000 that it owns | 8 GiB for 500 agents on one machine, and the agent must clear a bucket when it arrives |
| each socket's `TCP_INFO` | none | a dump of 60,000 sockets | misses connections that have closed |
| **a hash of the buckets with traffic, emptied as it is read** | 1 MiB, and the entries | 1.8 ms for 2,000 | chosen; it needs to know nothing of ownership |

Only the last was built. A sent segment took 148 to 181 ns before and 166 to 185 ns after, in three runs each on a busy machine, so the cost
is near the noise. The ledger had kept a pointer for each of the fleet's buckets, and walked them all for every `Status`. It now keeps only those
that it has met. That change broke `Where`, which had landed a minute earlier and indexed by number, and no test noticed. One does now.

We thought of sending a bucket's rate along in its handoff. That would put it in the protocol, to save 2 s during which a gateway should hold still anyway.

## Who decides

| option | with 500 gateways | |
|---|---|---|
| a leader | 500 calls a second from one node | needs an election, and a hot gateway waits out each one |
| loads in the store | 500 writes a second, and 250,000 events if all watch | even at rest, and in the way of claims |
| random peers each time | in the end 250,000 TLS connections | |
| **16 lasting neighbours** | 8,000 small calls a second in all, and nothing from the store | chosen |

Neighbours are the 16 nearest by a hash of the pair. Of 500 gateways, each was watched by 5 to 29. A ring by name would shift with every drain.

`relay rebalance` does plan centrally, with the same two steps. It can try several passes on paper, and then move each bucket once.

## Two loads, not one

Adding connections and traffic into one number is simpler, and cannot oscillate. But noise in the traffic then makes counts uneven, and one
elephant empties its gateway. So there are two rules, and an order between them: cooling may call for levelling, and never the reverse.

## What each guard is worth

The tests in `internal/balance` run whole fleets on the real meter, with noise and with clocks out of step. Each guard was taken out in turn.

| without | |
|---|---|
| the quieter second against the busier | a burst in the whole of a fleet of two moved 1,396 of 12,000 connections, and then moved them back |
| reservations | six hot gateways left the one cool one with 2.9 times the traffic of a hot one |
| the rule on elephants | 480 connections moved in a minute, as one bucket went round |
| waiting until settled | 6,094 connections moved where 492 were enough |

## Wrong guesses

- That an empty gateway fills if each neighbour gives what it has above the mean. It stopped at 63% in a fleet of 60. After giving once, its
  neighbours were below their own means, since most of their neighbours had never heard of it. Now each also gives its part of what is lacking,
  and it reaches 91%. With 25 of 500 empty, all were at 90% within 15 s, and nothing moved after 20 s.
- That a cooled gateway should get the quietest buckets back. The quietest of 200 had only been measured at a quiet moment, so the plan fell
  short: 1.38 times the mean, and a second rebalance moved 1,643 more. Now all ordinary buckets rank alike.
- That cooling is harmless during a roll. The coolest gateway is the one that has just been patched, which the roll is about to fill.
- That the hottest gateway would end within 1.2 of the fleet's mean. It ends within that of its neighbours', who have taken its heat: 1.21 in
  one test, and 1.28 with 50 of 500 hot.

## Timed on labs

    sudo go test ./lab/test/balance -run '^$' -bench . -benchtime 5x

Real Tidewater clients each ping once a second, and say which gateway answered. Then some on one gateway speed up, and treble its traffic.
It is cool when no gateway has a quarter more than the mean. A gateway that is undrained is full at 85% of its share. These runs shared
a 32-core machine with much other work, at a load average of 70 or more.

| gateways, clients | | runs | mean | worst | connections moved |
|---|---|---|---|---|---|
| 4, 8,000 | cooling, with one client in 20 busy | 5 | 2.4 s | 3.0 s | 157 |
| | cooling, with all of them busy | 5 | 2.1 s | 2.3 s | 853 |
| | filling | 5 | 1.5 s | 1.9 s | 1,902 |
| 2, 18,000 | cooling, with one in 20 busy | 3 | 2.2 s | 2.3 s | 674 |
| | cooling, with all of them busy | 3 | 3.0 s | 3.3 s | 2,754 |
| 24, 9,600 | cooling, with one in 20 busy | 3 | 2.0 s | 2.2 s | 31 |
| | filling | 3 | 4.6 s | 5.7 s | 344 |

It has not been timed with 60,000 connections on a gateway.

With a tenth of 500 gateways hot at once, a model of the fleet had the worst down from 2.4 times the mean to 1.5 after 5 s, and to 1.3 after 15 s.
