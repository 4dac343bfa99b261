# T28 and T29: a test that hung, and a reset after both FINs

**Found by:** a whole run of CI.

## T28

`TestShutdownWaitsForAResponseThatAMoveCompleted` hung. Its stacks showed it waiting for the server to report a moved connection as closed, while the library was rightly sending that connection's backlog.
A move ends when the worker has the connection, which may be before the server has accepted it. We infer that `Shutdown` came between. Delaying every `Accept` by 700 ms did not repeat the hang, so that is not proved.

**The fix:** the test waits for that accept. Its checks are unchanged.

## T29 (open)

`TestDrainWithChurnOnALongPath` saw one reset, while the hypervisor stole 43 core-seconds in 12 s. A client had closed, and the source had sent its own FIN twice.
A third of a second later the target sent a reset, with the number after that FIN.

By that trace, the client acknowledged both FINs. The first ACK ended the socket, and the second found none. We did not reproduce it, and the test is unchanged.
