# A silent client is left to TCP

**The problem.** Two timers of `relay-proxy` guessed that a silent client had gone, and a cut looks the same. A new client had 30 s for its request, unless its keepalives showed a cut in time ([G29](../bugs/G29-the-time-for-a-head.md); what was left was G29b).
A proxy that was stopping reset a client whose host had answered nothing for a minute ([X45b](../bugs/X45b-a-vanished-client-holds-a-stop.md), which made X45d). Each fix had added a stage, which a later or longer cut defeats.

**The rule.** TCP decides who has gone. A new client has the idle time, 10 minutes, which deletes the five stages of `pass/head.go`. The reset is deleted too, with `ResetSilent` in the worker.
An operator who would rather lose the last bytes than wait says so with `--stop-timeout`, as for the edge. That also bounds the wait for a backend that has stopped (X45c).

**Costs.** A socket that says nothing stays for 10 minutes, as one that had made a request always could. A head that begins at the very end of those minutes is cut, as a request that meets any idle close is.
A stop takes 15 minutes if a client has vanished with bytes owed.

**What lost.** A longer limit for the reset: any limit below TCP's own loses bytes in some cut that the connection would have survived, and bytes come before time.

**Tests.** `TestACutIsNotANewClientsTime` now also cuts a client off after its first keepalive, and the close of a silent client has its own test, with a shortened idle time.
`TestAProxyThatStopsWaitsForClientsThatAreSlowOrCutOff` replaces the test that demanded the reset. `TestAStopEndsAtItsTimeoutThoughAClientHasVanished` has the limit.
