# G21: a half-written chain replaced a good certificate

**Found by:** a tester of the edge.

**How it showed.** A renewal was cut short in the chain's second certificate. The first was served alone, and clients refused it.

**Cause.** Go passes over a PEM block that has no end.

**Fix.** Such a file is refused, so the last good one serves. One that ends between two certificates cannot be told from a shorter chain.

**Test.** `TestAChainThatIsCutShortIsRefused`.

**Cost.** A program does not start with such a file.
