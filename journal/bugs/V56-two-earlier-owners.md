# V56: two earlier owners that return without the store

**Found by** a reading of the limits at 63ae1b46, which said that the clients of one would wait.

**It had been fixed.** That limit dated from when a successor sent copies to one holder. Since [S15c](S15b-latecomers.md) each of up to 16 gets them, from when the successor inherits the bucket. That needs no store and no agent afterwards.

**Test.** `TestEachOfTwoEarlierOwnersServesAsItReturnsWithoutTheStore` freezes two owners in turn, kills the store, and thaws them one after the other. It passed with no change.
