# The adoption guide's proxy turned a reset into a FIN

**Found by:** a reader of the guide.

**How it showed.** The backend reset in the middle of a stream, and the client read a clean end.

**Cause.** The example returned on any error, and `Close` sends a FIN.

**Fix.** It sets a zero `SO_LINGER` on the other side first.

**Test.** `TestTheGuidesProxyPassesAResetOn` builds the guide's own text.

**Cost.** What that side had yet to receive is dropped. `relay-edge` delivers it first.
