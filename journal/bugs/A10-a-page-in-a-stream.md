# A10: the next host's page was written into a stream

**Found by:** a tester of the library.

**How it showed.** A `Resumable` handler answered a moved stream with 200 and a page of text. The client took that for events. That breaks P157.

**Cause.** A resumed stream's head was written before its handler ran, so only the status was ever checked.

**Fix.** The handler's `Content-Type` is checked at its first write, or its return. Any but `text/event-stream` closes the connection.
A handler may name none if it knows that the head has been sent, which worked before. Then its first bytes must begin a line of an event, or a comment.

**Test.** `TestAPageIsNoPartOfAStreamThatHasMoved`.

**What failed.** At first a handler that named no type and wrote nothing was refused too. That is how a stream of Gin's ends, so it is allowed.

**Cost.** None known.
