# H52: all that was written on a hijacked GET was kept

**Found by:** a tester, from another tester's lead.

**How it showed.** A handler hijacked a GET, and wrote bytes with no blank line among them. It sent 31 MB in 8 s, and the worker grew to 380 MB. Under net/http alone, 64 MiB took 0.02 s. That breaks P80.

**Cause.** `relayhttp` looks for the end of a response's head, in case a stream follows. It went on doing so after a hijack, and copied all that it had at every write.

**Fix.** It stops at the hijack. No stream can move on such a connection.

**Test.** `TestWhatAHijackerWritesIsNotKept` fails without it.

**Cost.** None.
