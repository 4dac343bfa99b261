# A drain's spare time ran into the second half of its notice

**Found by** a model that read [the change](../decisions/spare-time.md), and had not written it. It was never released.

**How it showed.** 3,000 clients were drained in a burst with `--deadline 15s`, and the store was paused from 7.2 to 14.7 s. The drain moved its last client at 7.9 s, and exited 1. The build before was over at 4.9 s.

**Cause.** A drain could put its last handoff off until 6 s before its deadline. We had chosen that from how long a dead target or an election takes, and had not thought of an outage that lasts.
An existing test demands the last handoff by half of the notice. It still passed, because it never told the pace that a handoff had ended, so no speed was ever known.

**Fix.** Whatever a drain takes beyond what its own size calls for, for a burst or for the other drains, ends 1.5 s before half of its notice. The same case now ends at 6.9 s.

**Tests.** `TestNoBurstTakesTheSecondHalfOfANotice`. `TestADrainOnNoticeBeginsAtOnceAndUsesTheTimeThatItCanSpare` now ends its handoffs.

**What it costs.** On 15 s of notice, a second burst that comes between about 3 and 6 s is no longer waited out whole.
