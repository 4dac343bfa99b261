# L15 (open): a move starts a read deadline early

**How it shows.** A handler writes a large answer to a slow client, and then sets a deadline for the next request. A move completes the `Write` at once, so the deadline runs while the client is still receiving.
If the handler then closes, the client gets the whole answer and a FIN that it would not have had. `TestAReadDeadlineSparesAClientThatIsTakingWhatAMoveTook` shows it.

**Why it is open.** The library cannot tell that deadline from one that never waited for the `Write`, such as a heartbeat's on another goroutine. Stretching those would stop them for as long as the client
pleased. No fix has been tried. A handler can start the deadline once `Backlog` is zero.
