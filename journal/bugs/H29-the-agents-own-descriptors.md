# H29: an agent with few descriptors refused every handoff

**Found by:** CI.

**How it showed.** `TestAgentsWithFewDescriptorsTakeTurns` failed in CI. The target ran out of descriptors on each try, and the drain failed after 35 s.

**Cause.** An agent kept a quarter of its limit for itself: 64 of that test's 256. The fixes had added maps to the gate, and an idle agent now holds 71.
So it admitted more sockets than it had room for, when enough arrived at once.

**Fix.** It keeps at least 128. The test is unchanged.

**Cost.** Under a limit of 512, handoffs are smaller. The package's limit is 65,536.

**Review.** Its test also passed with limits of 160 and 400. By reading, the count leaves out up to 1,024 descriptors that BBR connections keep for 4 s at most after a move.
So under a limit of about 4,500, many of those could make a handoff abort until they have gone.

**Second fix.** Those now take at most a sixteenth of the limit. With a limit of 1,024 they took every descriptor that was left, and now take 64 (`TestBrakesLeaveAnAgentWithFewDescriptorsRoomForItsHandoffs`).
The cost: under a limit of 16,384, fewer BBR connections are spared the losses of a second startup.
A review saw that test fail without it. By reading, a sixteenth and an idle agent's 128 fit in the spare quarter for any limit from about 700.

**Again.** CI failed `TestAgentsWithFewDescriptorsTakeTurns` once an idle agent had grown to 144 descriptors, past the fixed 128. It now counts its own at its start, and adds 40.
