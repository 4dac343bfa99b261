# H3: after a cut, subscribers heard nothing for minutes

**Found by:** the review of 10ca791.

**How it showed.** After 40 s, 1,900 of 2,000 still lacked a later message.

**Cause.** Each read the whole log by itself, two at a time.

**Fix.** A hub has one reader, which offers each page to all who need it. It takes turns between the furthest behind and the nearest. It also stops at
a hole within a page, which the old one crossed.

**Tests.** `TestSubscribersShareOneReadingOfTheArchive`, `TestAHoleInAPageIsNotCrossed`.

**Cost.** Each page costs two more round trips, to check that the log is still the same.

**Review.** Both reproductions hold, and so do 20,000 runs of the randomized test of `fanout`. Nothing was found.

**Second review.** 200 subscribers on three topics, at random places, of whom a quarter left at once, all got exactly their messages in about 190 fetches.
