# A14: Gin's streams panicked under Resumable

**Found by:** a tester of the library.

**How it showed.** Every call of `c.Stream` panicked. That breaks P155.

**Cause.** Gin asserts `http.CloseNotifier` unchecked. Our writer lacked that, and `Hijack`, `ReadFrom`, `WriteString` and the deadlines.

**Fix.** `relayhttp/writer.go` gives each of our writers every method of `net/http`'s.

**Test.** `TestAStreamsWriterOffersAllThatNetHTTPsDoes` compares the two by reflection, so a method that Go adds will show.

**Cost.** None known.
