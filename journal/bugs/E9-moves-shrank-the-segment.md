# E9: each move took 12 bytes off a client's segments

**Found by:** a tester of 63ae1b46, with clients that had no timestamps, on a lossy path.

**Cause.** A restored socket reports its segment size as if it had timestamps. After any retransmission, the next dump took that smaller size for the result of MTU probing, and carried it.

**Fix.** A size within 12 bytes of the limit is no such result.

**Test.** `TestOnlyASearchShrinksTheSegmentsOfAClientWithoutTimestamps`.
