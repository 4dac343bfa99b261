# W27: a roll kept 2 of 5 fronts

**Found by:** the review of 10ca791.

**Cause.** The half that must keep taking traffic was rounded down. Gateways that announce also counted towards it, though the promise is about hosts that are only fronts.

**Fix.** It is rounded up, and holds both for all fronts and for those hosts. If there is only one such host, it may still go while gateways announce.

**Tests.** `TestARollKeepsHalfOfAnOddNumberOfFronts` and `TestGatewaysThatAnnounceDoNotCountTowardsThatHalf`.

**Cost.** A roll of an odd number of fronts may take one wave more.

**Review.** With one of five fronts drained beforehand, a roll of eight at a time that cut each host's power kept two of the other four.
