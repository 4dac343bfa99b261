# D6: nobody was told when the log lost its only file of messages

**Found by:** a tester of stored data.

**How it showed.** The log came back without that file. Subscribers were told only at the next message, and then that they were slow. That breaks P184.

**Cause.** NATS's index survived, and said that every message had been discarded. A witness took its own for one that had aged.

**Fix.** The log never discards its latest message, so an empty one has lost it. The next router starts after the lost numbers, or the first new message would look like a gap to new subscribers.

**Test.** `TestTheLossOfTheOnlyFileOfMessagesEndsSubscribers`.

**Cost.** To purge the whole stream by hand now ends every subscriber, as emptying the log in any other way does.
