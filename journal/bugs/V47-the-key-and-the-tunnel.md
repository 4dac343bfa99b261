# V47: the hash key is for ever, and the tunnel is not signed (open)

**Found by:** a reading of the threat model of 63ae1b46, which admitted it.

**Cause.** The key that signs heartbeats also chooses each flow's bucket, so a new one would move every connection. The tunnel's header has no room for a signature, and open connections' segments were sized to fit it.

**No fix was built.** It takes a second key with a way to replace it, and a new version of the tunnel.

**Test,** which is expected to fail: `TestAStrangerCannotTunnelInAFrontsName`.

The key can now be changed: see [the decision](../decisions/revoking-and-rekeying.md). The tunnel still has no tag.
