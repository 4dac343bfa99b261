# Random delays, to hunt tests that fail by chance

## The problem

CI has about 5,000 tests, so it fails half the time if each fails once in 7,000 runs. Two sleeps of 27 ms, put in by guesswork, had found [three bugs](../bugs/H29c-what-the-budget-left-out.md) that 14 plain runs did not.

## The options

| option | result |
|---|---|
| Sleeps in the build with the tag `sabotage` alone | Not built. Most fleet tests use the plain build, and that tag also changes how gates treat SYN cookies |
| A tag of their own, which the labs add to either build | Chosen. `internal/delay` is empty without it, so the product pays nothing |
| Only busy cores | Needed too. They found what the delays did not |

The sleeps are at eleven places: the agent's pool, errands and mailbox, a link's reads and writes, the stream between agents, the store's calls and watches, and a worker's pool and flushes.

## What the first hunt found

| run | result |
|---|---|
| 1,067 unit tests with delays at one hand-over in 5, each for 4 s or 200 runs: 47,725 runs | No failure. 195 tests were too slow to finish once |
| The same without delays, under the race detector, eight at once on two cores | [T37](../bugs/T37-loans-filled-a-full-workers-table.md) |
| 340 fleet tests once each, with delays at one in 40, two or four labs on two cores | Two failures, below |

- `TestAFleetRestoresAWipedStore` gives a drain 4 s after the store's return, and it took 4.8. Without delays it took 3.1 to 3.3 s in 17 runs, of which 2.75 s is the wait for a dead front, and 4.1 s once beside many compilers.
- In `TestAHandshakeThatAFreezeInterruptsIsFinishedAfterIt`, a gateway did not get all its buckets back within a minute: its votes came late. This is not traced, and 24 more such runs passed.
  It asks for each of 2,048 buckets every second, so our guess is that a sleep for each message made that stream fall behind for good.

**The delays stay off in CI,** since those tests judge time.

## What failed

- To loop the datapath's tests slowed every lab on the host to less than half its speed. They all wait for one lock of the kernel's network, whatever their cores.
- Whole packages under the race detector, with a third of a core each, only ran into their tests' one-minute limits. One test at a time, for a few seconds each, found more.
