# Eased tests, restored

A review found three fault tests that had been eased, one that struck after the moment that it names, and marks of known bugs that covered too much.
The easings had answered starved processors. With [cores of their own](../decisions/cores-of-their-own.md) they are not needed.

| test | was | is | runs that passed |
|---|---|---|--:|
| `TestUpgradingTheKernel` | Its guest had four processors (T27). | It has two again. On four cores, no drain took over 4.4 s in the five runs that we read, where T27 saw 27 s. | 6 of 6 |
| `TestAGatewayThatRebootsQuicklyKeepsItsBuckets` | Every front was paused during the reboot. | The fronts run. The one reboot that we timed took 1.1 s, and successors come after 3. | 20 of 20 |
| `TestATargetThatFailsBeforeItsVoteFreezesNoStraggler` | It set its fault up as many as 20 times. | It does so once. The source loses every yield until its buckets have left, so an early abort cannot spoil it. The abort must come after the trap is set. | 20 of 20 |
| the store's leader "dies just before it is dying" | It struck at 9 s, which was too late. | It waits until the store has the gateway as unheard, strikes a second before the earliest verdict, and fails if the gateway is already dying. The case at 9 s stays, under a true name. | 20 of 20 |
| X13 | The loss of any number of connections was expected. | A move of one connection replaces the drain, so there is one handoff. Only its connections may be lost, and the rest must echo. | 20 of 20 |
| V46 | Only the replaced authority had a test. | A node's certificate also drains another gateway, changes a setting, and still writes after `relay remove`. Each has its own mark. | 20 of 20 |
| V38 | One mark stood for four causes. | It stands for data that came out of order. The other three are V38b, which has no test, since the bench judges times. | |

**Left open.** No test shows that a node's certificate can be handed connections. We did not put the old test of stragglers back, because its set-up depends on no handoff aborting early.
