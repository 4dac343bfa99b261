# A faster CI

**The problem.** `.ci/run` took 45 to 55 minutes on 32 cores, in five stages that ran in turn and printed no times. The aim was 20, with no test dropped and none changed.

## Where the time went

Each stage was run by itself on 32 cores, on a host that had other work.

| stage | time | cores in use | why |
|---|---:|---:|---|
| fleet tests, 8 labs at once | about 30 min (estimated) | 4 | a lab reserved four cores and used half of one |
| the same, 32 at once | 7.5 min | about 20 | all passed |
| unit tests | 5.9 min | 2 | 110 of the datapath's tests ran in turn, for 292 s; no other package took over 61 s |
| the guests' suites, 16 guests | 5.8 min | 13 | emulation: 76 core-minutes |
| the kernel's upgrade, then the upkeep | 2.7 min, and about as long | 2 | |
| mutations | 2.5 min | 4 | 11 core-minutes |

## What was done, and what each gained

- **More labs at once:** three for every two cores, less two, and 32 at most. Two cores still run one.
- **Each of the datapath's tests has a process** (`testkit/apart`): 342 s became 76. `t.Parallel` would not do, since some of them make the package attach as an old kernel does, by a global.
  With all at once the longest takes 62 s, where it took 12 alone, so something that they share is the limit now. It is probably the verifier.
- **Three mutations have tests of their own.** After the fixes by cause, the simulation still caught them, but at seeds 136,541 and 175,015 of 200,000. That took nine minutes on one core, and the next change to the core could have lost them. The slowest of the rest needs about 20,000.
- **Lanes** with cores of their own: the guests' suites; the fleets whose stalls are judged, and then the guests that serve clients; and everything else. The mutations take the last one's idle time.
  A lane goes on after a failure, so one run shows them all.

## What was not done, and wrong guesses

- Trying each mutation's last seed first. The plan took the mutations for a large part; they are 11 core-minutes, and any change to the simulation would make the seeds stale.
- Sharing cores between guests and other tests. At a low priority on a busy host, `TestBulkDataSurvivesHoldsAndForwarding` lost 12 segments in a guest. The test is unchanged, and the guests got their cores.
- Packing chaos, the bench and the scale test like the rest. On a host with other work, three runs of chaos failed: one on stalls, and two missed their planted bug. Each said that the machine had been late for 17 to 31 s. They have four cores each again.

## The first whole run

It took 986 s on an idle host with a warm build cache: `make test` 113 s on 16 cores, the race detector 156, the quiet fleets 638, the busy ones 560, the guests' suites 630, the guests that serve clients 342, and the mutations 186.
Those last guests then moved to the busy fleets' lane, since emulation is what varies most between hosts.

Three tests that were new that day failed, each by its own fault. `TestNorOnAHostThatNoShutdownDrains` kept a reboot back for a minute, under a health timeout of a minute.
`TestAFullMemberTakesWritesAgain...` took the first alarm to mean that no defragmentation could make room; it now checks the size whenever one is cleared.
And the expected failure for W50c did not show on Go 1.24, which serves one request after `Shutdown`; it now sends two.
A second reader, a model, found the first two as strict. It found the third looser, and that was tightened as it asked.
It also saw that a roll with `--health-timeout` under two minutes can fail a host whose second reboot it has just said it would wait for. The host stays drained.

## The test of bulk data was wrong, and cores did not mend it

It failed again in a guest that had its own cores. Counters showed two causes, both in the test's network. A veth leaves a frame in its sender's processor's backlog, so frames on a processor that stalls are overtaken.

- The server's TCP dropped 19 overtaken buffers, since their ACKs were over a window old (RFC 5961). That was in a part of the test with no hold.
- An overtaken ACK made the client resend 45 segments, and undo all 45. The server's socket merged them, and counted 6 repeats.

| in six guests, on a busy host | runs | failed | resent anything |
|---|--:|--:|--:|
| as it was | 96 | 2 | not counted in all |
| RPS keeps the client's frames in order | 192 | 1 | 3 |
| and the server's | 264 | 0 | 0 |

Its load and its assertions are unchanged. A second reader, a model, had the hold drop one frame uncounted, early in one run and late in another, and it failed both times.
That reader also found `TestALongFreezeOutlastsTheSocketsTimeouts` as strict as before: its new wait is the agent's, and a socket that dies in it still fails the test.
