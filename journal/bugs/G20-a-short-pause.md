# G20: a short pause closed the fast readers of a busy channel

**Found by:** a tester of the proxy.

**How it showed.** A proxy was stopped for 1.4 s under 6 MB/s. A client that could read three times that was cut as too far behind. A pause of 4 s did no harm.

**Cause.** Only a new session was paced. One that outlived the pause gave its subscribers all that had piled up at once.

**Fix.** A hub that has heard nothing for 750 ms paces what comes, until its next question to the router is answered.

**Test.** `TestWhatPiledUpInAShortPauseMakesNobodySlow`.

**Cost.** A subscriber whose queue fills just then may fall another 4 MiB behind. A shorter pause is like any burst: over 4 MiB at once can make a subscriber slow.
