# J5: a subscriber heard nothing while it waited for a turn

**Found by:** a tester, a model, on the real programs.

**How it showed:** The backend was paused, and all 512 calls were taken. A subscriber that had sent a message stopped hearing once one write had filled its socket. It was then closed as too far behind, with about 80 of 710 messages.

**Cause:** Room in a socket wakes only its handler. A timer stood in for a blocked handler, but only during the call itself, and not while it waited for a turn, a share or the log.

**Fix:** The timer now covers the handler's whole turn, wherever that waits. It also goes by why the last delivery stopped. It used to look at the backlog afterwards, which could have emptied in between.

**Test:** `TestAClientThatWaitsForATurnHearsAllThatIsPublished`.

**Cost:** A timer is set and stopped in each turn of a client that is behind.
