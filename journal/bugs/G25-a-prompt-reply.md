# G25: a prompt reply overtook what its handler had published

**Found by:** a tester of the proxy.

**How it showed.** A handler published three parts, had 200 for each, and answered "done" at once. In 44 of 50 rounds, "done" came before the last part.

**Cause.** The reply followed only what the hub had heard of, and a router sends a batch every 5 ms.

**What failed.** [This patch](../patches/G25-a-reply-that-waits.patch) has a reply wait for the log's head. That gave 0 of 50, and a tester found two worse bugs, so it was undone.
What was published just after the answer now overtook it, in up to 6 rounds of 100. And a client that was behind had no more messages passed on until it caught up.

**Test.** `TestAReplyFollowsWhatItsProxyHasYetToHearOf` is expected to fail.

**Fixed since,** by [one rule for every answer](../decisions/an-answers-place-in-the-log.md).
