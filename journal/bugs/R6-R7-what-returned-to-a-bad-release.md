# R6 and R7: buckets went back to a release that cut their clients off

**Found by:** a tester of 6ddb613d.

| how it showed | cause |
|---|---|
| R6: a lender's new release could not resume the old state. It asked for its buckets each second, and about 850 of 1,000 clients were cut off | the borrower remembered who had cut clients off, and did not look when it was asked to pass buckets on |
| R7: a canary returned from a freeze, and every client that had connected to a successor was cut off | the giving back ran in the core, which had no such memory, kept to no window and read no receipt |

**Fix.** The memory is now the core's. Whatever finds a loss bars the target, and every move that nobody asked for looks there. The giving back keeps to the same window as stragglers.
The bar is lifted by a command, or once by the replacement of that port's workers. The lender goes on asking, so a mended release gets its buckets with no command.

**Tests.** `TestABarIsLiftedOnceByNewWorkersAndThenOnlyByAnOperator`, `TestBucketsAreGivenBackWithinTheWindowAndNotToABarredGateway`, and on a fleet `TestALoanReturnsToABadReleaseOnlyOnceItIsReplaced`.

**Cost.** Buckets that have clients go back a second later. A barred gateway is asked every 2 s who its workers are. An agent that restarts forgets its bars, which can cost one more batch.
