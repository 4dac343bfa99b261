# V47: the hash key was for ever, and the tunnel was not signed

**Found by:** a reading of the threat model of 63ae1b46, which admitted it.

**Cause.** The key that signs heartbeats also chose each flow's bucket, so a new one would move every connection. The tunnel's header has no room for a signature, and open connections' segments were sized to fit it.

**Fix.** There is a second key, [which can be changed](../decisions/revoking-and-rekeying.md), and the header has [a tag of 31 bits](../decisions/a-tunnel-that-merges.md) in its spare room.

**Test:** `TestAGateTakesOnlyWhatEitherOfItsKeysHasSealed`, and the audit's `forged-tunnels`.
