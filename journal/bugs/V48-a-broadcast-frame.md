# V48: a broadcast frame reached a front's UDP services at a VIP

**Found by** the reader of [S13's fix](S13-udp-at-a-front.md).

**How it showed.** Under keepalived the VIP is an address of the front's link. The front passed a neighbour's datagram for it to the stack, if the frame was a broadcast or a multicast.

**Cause.** The front passed on every frame that did not have its own link address, so that it steered none that a switch had flooded.

**Fix.** It drops such a frame if it is for a VIP, and is not neighbour discovery. That counts as `drop_malformed`, since `drop_unsteered` would let a neighbour hold up the front's drain.

**Test.** `TestAFrontDropsWhatIsBroadcastToAVIP`.

**Cost.** One more header is read for each broadcast or multicast frame.
