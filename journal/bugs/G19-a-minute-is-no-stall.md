# G19: the proxy cut a steady reader, and downloads that met a short cut

**Found by:** a tester of the proxy.

**How it showed.** A client that read 800 bytes a second was reset after a minute. A gateway that was cut off for 55 s kept its clients, and then ended their downloads.

**Cause.** A minute without progress ended a response, or the wait for a close frame to arrive. A slow reader's window stays shut for longer ([V12](V12-a-steady-reader.md)), and so does a backend's TCP wait after a cut.

**Fix.** Those limits are 15 minutes, as the library's is.

**Test.** `TestAMinutesSilenceEndsNoTransfer`.

**Cost.** A peer that has really stopped keeps its request, and can hold up a drain or a stop, 15 times as long.
