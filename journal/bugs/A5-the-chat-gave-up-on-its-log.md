# A5: the chat dropped lines while its log was paused

**Found by:** a tester of the library.

**How it showed.** The log paused for 70 s. The chat closed the speaker with 1000, and dropped its acknowledged lines.

**Cause.** A line had a minute to be published, and any error ended the connection.

**Fix.** A line waits for as long as it takes. The log knows an ID for only five minutes, so before each retry the chat looks for it with the new `Client.Has`.
If even that cannot say, since the log has discarded what followed, the speaker is told, and its next lines are still published.

**What lost.** A bare retry would say a line twice after a long cut that lost only the answer.

**Tests.** `TestLinesOutlastAnOutageOfTheLog`, `TestHasFindsAnIDOrSaysThatItCannotKnow`.

**Cost.** A member whose line is waiting cannot move, so a drain fails for as long as the log is away.
