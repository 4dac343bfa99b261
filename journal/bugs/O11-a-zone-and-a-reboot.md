# O11: a zone's drain missed a host that was rebooting

**Found by:** a tester of the operator's tools. It was in no release.

**How it showed.** `drain --zone` exited 0 while one gateway was between its shutdown and its boot. That gateway then undrained itself, was refilled, and lost 25 of 80 clients with the zone. That breaks P103.

**Cause.** Orders are kept on each host's disk, and the drain skips a host that is drained and off. So that host never got one.

**Fix.** The store keeps the order, and a boot or a roll gives it to the host before lifting its own. A dead gateway is marked as draining, so it boots out of service.

**What lost.** To fail for any host that is off: one broken machine would then hold up its zone.

**Test.** `TestAZonesDrainOutlivesTheBootOfAHostThatWasOff`.

**Cost.** One more read in each undrain. The order [was lost](V53-a-memory-that-ends-with-the-boot.md) if the store was wiped before that boot.
