# W17: a listener that was bound to the link lost its handshakes

**Found by:** the review of 10ca791.

**How it showed.** With `SO_BINDTODEVICE` on the listener, a drain exited 0 at once, and clients whose last ACK had been lost were reset.

**Cause.** The agent looked sockets up with no interface, which finds none that is bound to one. So it took each for ended.

**Fix.** It asks with the link's index, which finds both kinds. The check for MD5 keys asks with the socket's own device. A listener in a VRF has not been tried.

**Test.** `TestTheSocketsOfAListenerThatIsBoundToADeviceAreFound`. **Cost.** None.
