# A cut from the log made fast readers slow

**Found by:** a tester of the proxy, as a lead by reading.

**How it showed.** A hub came back after over 4 MiB had been published to a subscriber's topics. The subscriber was `Slow` before it could take a byte. So it was if the only router had been cut off.

**Cause.** The hub queued what was missed as fast as it could read the log. A router that came back took hubs at once, and then sent them its own arrears as new messages.

**Fix.** Where catching up would overflow a queue, the subscriber is paced instead (`fanout/pace.go`): it is given more as it takes some. It is `Slow` once 4 MiB more has been published than it has taken.
A router takes no hubs on a new link until it has caught up.

**What lost.** Not to count the missed messages would let one cut put the whole log in every worker's memory.

**What failed.** A tester found that a proxy which was its own only router then never started. Its hub found no router, and broke the link on which that was catching up. Such a hub now asks again on the same link.

**Tests.** `TestAHubFindsTheRouterThatSharesItsLink`, `fanout/pace_test.go`, `TestWhatTheOnlyRouterMissedDoesNotMakeASubscriberSlow`.

**Cost.** Paced subscribers at different places each read the log. One that has stopped reading is ended up to 4 MiB later than before.
