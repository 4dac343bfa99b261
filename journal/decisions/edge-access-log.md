# relay-edge: one line for a connection, wherever it ends

**The problem.** The edge had no access log. A proxy's usual one would have a line from each gateway that a connection crossed, none of them with its totals.

| question | chosen | why not the other |
|---|---|---|
| who writes | the process in which it ends, from totals that travel | Lines for each move would have to be joined, and a drain would write one for each client while it is short of time |
| where the totals travel | in a tagged section after the state, which 0.2.0 ignores | A new version would make a log the reason for a failed drain. That release drops them, so the line then says `partial` |
| a pair with no log | has a nil pointer, and its state is as before | Counters in every pair would be simpler, and cost each 60 bytes |
| a move that is called off | is not counted, since the totals name the process that saved them | |
| the duration | from a time of day | A sum of each host's time would need no agreed clocks, but would miss the moves themselves |
| a slow or full disk | 32 MiB wait, and then lines are dropped and counted | To wait would stop traffic for a log |
| rotation | the path is looked at before each write | SIGHUP reloads everything, and is refused if any setting is wrong |
| several workers | whole lines, appended; at most 4,096 bytes at once to a pipe | A file for each worker would leave the operator to merge them |

A line costs 4 µs, with its write. It is off by default since it holds clients' addresses, and somebody must rotate it. There is no gain to measure.

11,637 connections through 230 drains and 46 restarts of edges gave 11,637 lines, of which 4,258 had moved. Each of the 3,893 whose TLS the edge ended had exactly the 18 bytes that it sent.

**Still open:** a connection that dies with its process or its host has no line.
