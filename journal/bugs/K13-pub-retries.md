# K13: a move restarted a `PUB`'s retries

**Found by:** not recorded; the review of 10ca791 listed it from the record.

**How it showed.** By reading: an answer is lost, the backbone is away for over five minutes, and a move begins the four minutes again. The backbone
has forgotten the ID by then.

**Cause.** The time was not in the state.

**Fix.** It travels, as a duration. The time between `Save` and the target's start is not counted, and must stay under the minute that is spare.

**Tests.** `TestAMoveDoesNotRestartTheRetriesOfAPub`.

**Cost.** None.

**Review.** With three `PUB`s, an abort and then a move, the time still travelled, and each got `ERR backbone unavailable`.
