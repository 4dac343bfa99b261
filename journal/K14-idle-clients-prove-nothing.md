# K14: idle clients do not show that their gateway is alive

**Open.** No fix has been tried.

**Cause.** A successor knows that the old owner is serving only from acknowledgements that advance. An idle client sends none.

**Test.** `TestASuccessorSeesThatTheOldOwnerServesAnIdleClient`, which is expected to fail.
The old owner answers five keepalives, and the successor reports nothing. It stops there: the verdict that follows is that for any silent gateway. Nor does it cover a successor with no agent.

**The fix to try.** Have the successor send a few of those clients a keepalive, and see whether the timestamp that they echo has moved on. A client with no keepalives of its own gives no evidence at all.
