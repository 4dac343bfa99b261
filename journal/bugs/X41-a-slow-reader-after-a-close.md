# X41: the edge reset a slow reader whose sender had closed

**Found by:** a tester of the edge.

**How it showed.** A peer sent 1 MB, saw it acknowledged, and closed. The other read slowly, or paused, and was reset after 130 KB.

**Cause.** After a minute the sender's host forgets its socket, so the edge's keepalive drew a reset. A failed side's last bytes then had a minute's stall, where a closed side's have an hour. A slow reader's window can stay shut for longer than that.

**Fix.** Both have the hour.

**Test.** `TestAReaderMayPauseThoughTheSenderHasClosedAndGone`.

**Cost.** A peer that has stopped reading keeps its pair for that long.

**Review.** A peer that kept sending then had its bytes acknowledged and dropped for that hour. It has a minute, as before (`TestAPeerThatTalksToNobodyIsResetThoughItIsBehind`).
