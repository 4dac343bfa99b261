# A retirement reset pairs that were not its own

**Found by:** a tester, in plain use, in two ways.

| how it showed | cause |
|---|---|
| With `http`, 19 of 19 WebSockets were reset on a healthy backend | The pairs were listed once, and each then waited for its turn. Meanwhile its next request had gone to another backend |
| A backend was retired in one route, and the clients of its other routes were reset, again and again | A pair was matched by its listener and its backend's address |

Both came with routes. Before those, a pair never changed its backend, and a listener had one list.

**Fix.** One test says whether a pair is due, and it is made again after the wait. A pair knows the rule that chose its backend, and is spared if that rule still lists the backend. If a reload has taken that rule away, any retirement of the backend applies.

**Cost.** A pair has one more pointer, and the rule's three names travel in its state, in a section that an older edge passes over. An HTTP pair kept those already, and its own copy has gone.

**Tests.** `TestARetirementSparesTheOtherRoutesOfItsBackend` and `TestARetirementSparesAClientThatHasLeftWhileItWaitedForItsTurn`.

**That fix was not whole.** The next tester retired one address in two routes, at `1/s` and at `1000/s`, and 100 of 100 clients of the slow route were reset in 2 s. A pair was due if its own rule lacked the backend, whichever rule had the entry.
That also reset the pairs of a route from which the backend had simply been taken out. Now a pair is due only by its own rule's entry, and by another's only if its rule has gone. It costs nothing. `TestAPairIsRetiredOnlyByItsOwnRulesEntry` shows it.
