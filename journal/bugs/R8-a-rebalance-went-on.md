# R8: a rebalance went on after clients were cut off

**Found by:** a tester of 6ddb613d. One of 20 gateways ended what arrived, and 11 to 13 of the others each lost a batch to it.

**Cause.** The command ran all its requests, four at a time, whatever they returned.

**Fix.** It starts no more once one has cut clients off. A refill does the same.

**Test.** `TestARebalanceStartsNoMoreSourcesOnceClientsAreCutOff`.

**Cost.** None. The four that are under way may still each lose a batch.
