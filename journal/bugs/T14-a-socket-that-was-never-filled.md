# T14: a test closed a socket that it had never filled

**Found by:** a run of the guests' suites, at a load of about 200.

`TestOnlyASocketWithNoDescriptorHasUndeliveredBytes` found no undelivered bytes in a closed socket, once, on 6.12.

It took a socket for full when a write with 200 ms to go wrote nothing. A guest can lose that long before the first write begins, and the socket is then empty. That is from reading: the run kept no more than its message.

So the test was wrong. It now writes until the kernel says `EAGAIN`, with a send buffer larger than the client's, and uses no clock. What it demands is unchanged.
