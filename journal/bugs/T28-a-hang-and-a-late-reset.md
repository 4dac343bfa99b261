# T28 and T29: a test that hung, and a reset after both FINs

**Found by:** a whole run of CI.

## T28

`TestShutdownWaitsForAResponseThatAMoveCompleted` hung. Its stacks showed it waiting for the server to report a moved connection as closed, while the library was rightly sending that connection's backlog.
A move ends when the worker has the connection, which may be before the server has accepted it. We infer that `Shutdown` came between. Delaying every `Accept` by 700 ms did not repeat the hang, so that is not proved.

**The fix:** the test waits for that accept. Its checks are unchanged.

## T29

`TestDrainWithChurnOnALongPath` saw one reset, while the hypervisor stole 43 core-seconds in 12 s. A client had closed, and the source had sent its own FIN twice.
A third of a second later the target sent a reset, with the number after that FIN.

By that trace, the client acknowledged both FINs. The first ACK ended the socket, and the second found none. The test is unchanged.

**The cause.** After such a close the gate keeps the tuple's resets in for 5 s (`bpf/handoff/closing.h`), but that note did not move with the bucket.
A client that repeats its last ACK from a raw socket drew nothing without a move, and a reset after a drain. Plain Linux resets it too, and no byte is lost.

**The fix.** When the ledger finds a socket gone, it asks the gate whether it has such a note, and keeps that with the bucket. The next Prepare or list carries it as an `Ended` with no numbers.
A gate already keeps in the resets of those, so the protocol and the eBPF are unchanged, and an agent of 0.2.0 can be the target. A new agent reads the notes once, as it starts.

| option, judged by reading | why not |
|---|---|
| Read the gate's whole map for each Prepare | It holds 16,384 notes on a busy gateway, and the connections are frozen meanwhile |
| Send every tuple that has lately closed | The client of a connection that was reset is owed another reset, if it missed the first |
| Keep them among the ledger's other ended connections | Those expire in turn, after two minutes, so these would crowd them out |

`TestATuplesNextGatewayIsToldThatItsClientMayRepeatTheLastACK` covers a handoff, a follow-up and a restart.
