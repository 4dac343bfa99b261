# L14: `UNSUBBED` followed a gap

**Found by:** the review of 10ca791.

**How it showed.** A client that grew slow while its `UNSUB` waited got `UNSUBBED` without its last messages.

**Cause.** A slow subscriber's queue is dropped, and `Owed` then said that nothing was.

**Fix.** In `fanout`, for every caller: a slow subscriber is owed for ever, and its positions make a slow one.

**Tests.** `TestAClientThatGrowsSlowDuringUnsubIsNotToldUnsubbed`, `TestASlowSubscriberStaysOwedAndSlow`.

**Cost.** None.

**Review.** With three moves while the `UNSUB` waited and the client grew slow, it got `ERR slow`, and no `UNSUBBED`.
