# T43: five tests that needed their cores

**Found by:** [loops with pauses](../decisions/pausing-tests.md). In each the test was at fault, and none has a weaker check now.

| test | how it showed | cause | fix |
|---|---|---|---|
| `TestMovesDoNotRestartTheTimeForAHead` | No answer in a minute, in 11 of 42 runs on starved cores | It moved without rest, and a head's time stands still in transit. Once moves took over 60% of the time, the edge's looks at the client were more than a keepalive apart. That seems a cut, which begins the time again | 10 ms between moves. A move that restarted the time would still keep the answer away for ever. 0 of 338 failed |
| `TestStayAndAFailedSaveOnAParkedConnection` | "the application is keeping the connection here", twice | A connection that is handed off at a release comes back after 100 ms if nobody asks for it. The test's handler then began a second Stay, which nothing released | Only a new connection stays. With that wait cut to a microsecond, it and 29 tests like it passed 3,883 runs |
| `TestGivingWayRunsAGoroutineWhoseInputHasCome` | 2,142 turns for 100 inputs, where 2,000 were allowed | One input took nearly all of them. Of 87 runs with a slow input, 86 had one and one had two. We infer that the runtime's own thread had found it, and then lost its core | 95 of the inputs must each take 5 turns or fewer. With `Gosched` each takes about 50,000. 0 of 4,800 failed |
| `TestWhatANATSLacksIsNamedAtTheStart` | A panic inside NATS, once in 2,600 runs | A goroutine of a new server first ran during its shutdown, found no JetStream, and took a request. Our check of permissions does not wait for the answers to its probes. This is from NATS's source, and was not forced | The test's servers finish their requests before they stop |
| `TestASlowClientDoesNotPutOffAnUnsubscribeAtTheEndOfALongAnswer` | It got a message from after the tolerance, once, with its whole package on starved cores | The proxy does not count a pause of over a second, and the test's sleep did. With such pauses, 17 of 68 runs failed alike | The test waits by the proxy's clock. 2 of 177 such runs still failed, probably by a pause just after that wait, which puts off a limit that had passed |
