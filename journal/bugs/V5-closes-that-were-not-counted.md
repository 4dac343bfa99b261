# V5: a drain cut off every client, and exited 0

**Found by:** a reader of this journal, and then a tester of the library.

**How it showed.** A feed returned when `Moving` was closed. Its 100 clients were slow, so each handler was in a `Write`. All were cut off. That breaks P70.

**Cause.** The library guessed whether a close was the move's doing. It excused the first two in a row, and any after a `Write` that the move had completed ([H15](H15-finished-downloads.md)).
And nothing counted a connection that ended on its target, as when `open` fails there.

**Fix.** The guesses are deleted. The channel of `Moving` gets one token as it is closed, so the library can see whether anybody has received from it. Each close after that counts, and no other, which also fixes [H50](H50-the-last-piece.md).
One excuse is left: the client ended its own stream within the last second, and has not been written to since.

A target's worker reports what it cannot carry on with: a failed `open`, a panic before the first `Read` or `Write`, or a layer that cannot be restored. Its agent remembers that for the source, and refuses the source's next offer.
The source then asks, as it does in any case before it says that it is done. The drain fails with the reason `cut_off`.

| what lost | why |
|---|---|
| count every close after `Moving` has closed | every drain of a server of downloads fails again |
| count every close of a resumed connection that has done no I/O | a download that is handed off after its last byte does just that |
| have the target refuse until an operator's next command | that command goes to the source |

**Tests.** `TestTheFirstCloseOnMovingStopsTheDrain`, `TestAConnectionThatCannotResumeStopsTheDrain`, and on a fleet `TestATargetThatEndsWhatArrivesFailsTheDrain`.

**Cost.** A drain or move ends with one call to each target, and waits up to a second for a handler that does nothing with what it was given. The first receive from `Moving` reports `ok` as true,
and for the instant between the token and the close, a goroutine that took the token could find the channel open.

**What its tester found.** A panic after `Moving` or in `MovedIn`, and a `CloseWrite` before the `Close`, were not counted. They are now.

**What was left:** [V5b and V5c](V5b-V5c-what-a-target-did-not-say.md), and [H50b](H50b-a-watcher-takes-the-token.md), which this fix caused.
