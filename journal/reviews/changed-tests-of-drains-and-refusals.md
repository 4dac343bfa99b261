# The changed tests of drains and refusals

A model that wrote none of these changes read them at 8b0f805f. It had four minutes, so this is mostly reading, and it is no check of the promises under load.
It ran the existing reproductions of B1 and T29 once each, and both held. It tried no new input.

| test | verdict |
|---|---|
| P97: the core's tests with `Limited`, and the three floods with `--evict 1` | They keep their assertions, for the new rule. No flood is drained to its end without a limit any more. |
| P97: the slow TLS handshake | It is stricter: it checks the count, and a new test covers a drain with no limit. |
| E12b, V42, O21b | They are stricter. Each keeps its case and adds others. |
| O23b | It is as strict for the new rule: a member on no known host counts as on each. |
| V7 | It is as strict for a store that is told `RefuseHalf`. The test makes that call itself, so it does not show that commands do. |
| V15, V32 | Both are still known bugs, with a test and an entry. |
| `relief_test.go` | It is stricter: no answer is now a reason to stay. |
| The simulation's checker (dfb62b5f) | **It is looser**, for a stated reason. `wasBlamed` lasts for the whole incarnation, so a gateway that rejoined is excused whenever a front later retires its gate. One that was never blamed still fails the run. |
| The upgrade from 63ae1b46 (2f6247e7, 7bbca885) | Most of what went served only older releases. `raise_test.go` still checks the refusals of `raise-version` and of old daemons. The upgrade no longer checks that an old *command* is refused after a raise. |

**Not checked:** the audit's Q3, Q8, Q9 and H2; the code of the [restored tests](eased-tests-restored.md); and the deleted tests of a failover's outage, of refused output and of a gate with no lease.

**Not tried:** a front's drain while the other fronts' daemons are down, or in the three-host and keepalived layouts; stale reads, bumped backups and false alarms of corruption in the store;
a stale `members/missed` order; and a silent TLS client during a roll or a shutdown.

**Mended since.** A retired gate [gives no new excuse](../bugs/a-retired-gate-in-the-simulation.md) in the simulation, and the upgrade checks again that an old command is refused after a raise. V7's test still calls `RefuseHalf` itself.
