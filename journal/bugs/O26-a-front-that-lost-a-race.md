# O26: a front's drain failed because other fronts' went first

**How it showed.** Forty fronts were rolled ten at a time, with the whole lab on one core. One failed with "the store changed meanwhile". Nothing was lost, but the roll counted a failed host.

**Cause.** A change to a front is stored only if no front has changed since it was read, so that two drains cannot each rely on the other's front. Between the read and the write it asks up to 39 daemons.
It did try again, which was the first guess, but within the patience that is meant for a node that does not answer. On a slow host nine other drains used that up.

**Fix.** A conflict starts the patience afresh. It proves that somebody else's change was stored, so the queue is moving. A deadline still ends the wait.

**Test.** `TestAFrontsDrainOutlastsTheChangesToOtherFronts` loses three races with no patience at all.
