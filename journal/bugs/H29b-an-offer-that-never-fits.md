# H29b: an offer that never fits

**How it showed.** `TestAgentsWithFewDescriptorsTakeTurns` failed once in CI, and then 3 times in 14. The drain moved 137 connections, and then every handoff was refused for 35 s: "its agent is out of descriptors". No client was harmed.

**Cause.** A drain joins buckets into handoffs of about 60 connections, and a target refuses the whole of an offer that it has no room for. With a limit of 256, an agent has room for about 38.
A source offers no more than it has room for itself, and in that test both have the same limit. So it passed only while the source counted no fewer open descriptors at its start than the target did.
The failed run did not record those counts. But a source with two more to spare, or with the usual limit, fails in the same way every time.

**Fix.** A round that follows one which moved nobody, for lack of room, offers its pieces of 16 one by one. Any refusal for overload counts, so a drain into a busy target may also go in small pieces for a round. We did not time that.
We thought of halving an offer at each refusal. Three lanes that are refused together end a round, though, and the next would begin as large again.
A single bucket with more connections than its target has descriptors for is still refused, and the drain says so.

`TestATargetWithFewerDescriptorsThanItsSourceIsFilled` failed twice in two runs without the fix, and passed 21 times with it. So did the older test. With limits of 260 and 256, that one failed three times in three without the fix, and passed eight with it.
