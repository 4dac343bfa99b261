# K41: a drain with a deadline waited for a move, or gave up early

**Found by:** a tester of 923ab93b.

| how it showed | cause | now |
|---|---|---|
| Behind a `move` that was waiting for a straggler, it never began, and every client was lost with the power | It waited out any move, as being short | A deadline or a shutdown stops the move |
| `--to gw3 --deadline` offered only to gw2 | It joined a drain `--to gw2` | It replaces a drain with other targets |
| It failed after 8 s of 60, in a cut from the store | It joined a plain drain, and kept that one's timeouts | That drain begins again with the deadline |
| `--zone` failed after 10 s of 60, with the store away | The zone's members were read only once | They are read until the deadline |
| It failed after 20 s of 60, with a front's daemon away | The wait for the fronts ignored the deadline | It lasts until then, up to 90 s |
| With a deadline of 3 s, both gateways of two stayed `draining` | One with nowhere to go served again only if it gave up before its deadline | It does so then too |

We could have had the deadline replace a plain drain too. But whoever was watching that, such as a roll, would have seen it fail.

**Tests.** `deadline_joins_test.go`. The zone shares its loop with the names of any other drain.

**Cost.** While a front's daemon is stopped, a shutdown waits 90 s for it instead of 20.
