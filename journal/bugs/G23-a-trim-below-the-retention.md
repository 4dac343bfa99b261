# G23: the log discarded most of its retention if its oldest messages were its largest

**Found by:** a reading of `room.go`.

**How it showed.** A log with a retention of 1 MiB had 8 messages of 200 KB, and then 152 small ones. It kept 15 KB.

**Cause.** The router went by the mean size, and discarded up to a sixteenth of the messages at once.

**Fix.** It reads the oldest messages, and adds up their sizes. It goes below the retention by less than one message. To stop above it could leave a small log full for good.

**Test.** `TestALogWhoseOldestMessagesAreItsLargestKeepsItsRetention`.

**Cost.** A router reads each message once more, and discards about 1 MiB at a time. That was not timed.
