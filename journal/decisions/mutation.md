# Proving that the checks can fail

## The problem

An audit deleted four safety conditions from `handoff`, and the simulation passed. Its fourteen planted bugs rewrote events and
actions, so they proved only that it caught what its author had thought of.

| deleted | why nothing noticed | what the model gained | first seed to catch it then |
|---|---|---|---|
| the source's fence | a socket sent only when its application wrote, and that was parked | bytes that TCP has yet to send | 84 |
| a connection's epoch | no correct peer can trip it | a holder that sends an old snapshot again | 1,353 |
| the wait for the stored intent | the simulated operator waited too | an operator in a hurry | 5,967 |
| `Stored` in `Empty` | a later write always tidied the store | the check runs when `Empty` says yes | 1 |
| `!Awaiting` in `Empty` | every worker had a beacon | workers without, slow to read their last bytes | 23,634 |

## The design (cf4bce8)

- **One build.** Each mutation is behind a switch in an overlay, and a run turns one on. I did not try a build for each.
- **A condition is named by its function and its text,** so it survives a move between files, and an edit fails loudly. That happened
  to seven entries, and then ten, when failover was rewritten.
- **Only a broken promise counts,** on a seed that passes without the mutation; or a named test of behaviour.
- **The list is by hand, from a survey.** Trying every condition and statement of `handoff` made 1,329 mutations. In 3,000 schedules each, 179 broke
  a promise of safety, 520 never settled or panicked, and 630 survived. Most survivors bound a queue, save time or report. Asking for a reason
  for each would have buried the ones that matter, so nothing proves that the list is complete.
- **Rare cases get a theme or a test.** Independent troubles seldom meet. Drawing them together brought `!Awaiting` from seed 23,634 to 2,579. What
  still took tens of thousands of schedules got a unit test, so that CI stays quick.

At 144a0fe the list has 206 conditions: the simulation catches 123, tests catch 70, and 13 are redundant.

I marked `Recover`'s `publishing.change()` redundant, and was wrong: the run that checks such claims said so. Another of those runs failed
for a different reason. The mutation had shifted the schedule onto a real bug (6b6162a).
