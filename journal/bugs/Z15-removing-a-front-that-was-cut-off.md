# Z15: removing a front that was cut off stalled every client

**Found by** a model that cut one of three keepalived hosts from the others, and removed it. From then on every client stalled for up to 7 s in every 15. Under BGP it removed a front with no daemon that only the other fronts missed, and half of the clients hung.

**Cause.** `relay remove` took "no front's ping is answered" for "gone". A master contests the VIPs only while it misses a peer, and a removed front is no peer. Under BGP the routers still used that front, and the gates dropped what it sent.

**Fix.** The two cases differ in what can be known.

- A front that the routers still use can be heard by way of them, since its kernel sends questions to the VIP. A death already waits for such a front. Now a removal does too, by the same rule.
- A rival master gets its own questions, so nobody can tell it from a host that is off. A refusal would forbid removing any front that has failed. So the removal is made harmless: its record says whether the front was drained,
  and if not, a master goes on contesting until another front has that address.

Asking the host itself was rejected here. Its address may have gone to another machine, and the front could then never be removed.

**Tests.** `TestAMasterTakesTheVIPsBackFromAFrontThatWasRemovedWhileCutOff`, `TestAFrontThatOnlyOtherFrontsMissIsNotRemoved`.

**Cost.** After such a removal, a keepalived master sends its router 100 small packets a second, as it did while that front was off and listed. A removal by an earlier release has no mode, and counts as such a one.
