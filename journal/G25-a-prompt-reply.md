# G25: a prompt reply overtook what its handler had published

**Found by:** a tester of the proxy.

**How it showed.** A handler published three parts, had 200 for each, and answered "done" at once. In 44 of 50 rounds, "done" came before the last part.

**Cause.** The reply followed only what the hub had heard of, and a router sends a batch every 5 ms.

**Fix.** A reply to a client that has channels waits for the log's head, and follows everything up to it. If the log is silent for 4 s it goes ahead.

**Test.** `TestAReplyFollowsWhatItsProxyHasYetToHearOf`.

**Cost.** A second round trip to the log for each such call, shared among all that are waiting. A client that is behind gets its reply only once it has caught up.
