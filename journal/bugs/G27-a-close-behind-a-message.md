# G27: a close frame that followed a message was not answered while the backend was away

**Found by:** a tester of the proxy.

**Cause.** The close waits for the answers to earlier messages, and `--backend-outage` spared a client whose input had ended.

**Fix.** It gets 1011 at that limit, like any other sender. Its messages and its `CLOSE` still reach the backend.

**Test.** `TestACloseThatFollowsAMessageIsAnsweredThoughTheBackendStaysAway`.
