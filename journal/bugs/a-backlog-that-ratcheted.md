# A writer that heeded its backlog filled its socket far past the buffer

**Found by:** a tester, in plain use, with a client on a link of 4 Mbit/s that sent 50 small messages a second. 6ddb613d did not have it.

**How it showed.** A Tidewater subscriber was 13.5 MB behind before `ERR slow`, where 4 MiB are promised, and its `PONG`s took 15 s. A download through the edge held 8.2 MB in a socket whose buffer was 0.5 MB.

**Cause.** [The kernel keeps a backlog](V13b-the-kernel-keeps-the-backlog.md), and the library counted it down as the client acknowledged bytes. At zero the socket was exactly full again, so the application wrote.
A full socket still takes bytes into its last segment, up to 64 KiB, and those counted as within the buffer. What did not fit began a new segment, and the larger queue became the new measure of full.
Plain Linux lets a writer overfill by one segment too, but never begins another. So each look at `Backlog` could add a segment for good, and a chatty client caused many looks.

**Fix.** A backlog's last byte stays until the socket is writable, which is when a blocked `Write` would have gone on. The measure of full can then only fall.
We could have kept the first measure for as long as the socket was not writable. That is exact, but it is one more number that has to move with the connection.

**Cost.** `Backlog` can be 1 while up to a third of the buffer is free. No system call was added.

**Test.** `TestABacklogLastsUntilItsSocketIsWritable`. Our first test wrote and read in turn and watched the queue, and passed without the fix: on loopback the client takes a whole segment at a time, which cancels the gain.
