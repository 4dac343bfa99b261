# Three gaps in failing static

[The redesign](fail-static.md) first listed these as limits. All three came from reading it, and none had been seen on a lab.

**A hidden pause.** A gate may reset unknown tuples for 3 s after its agent read the store. If a hypervisor hides a pause, those 3 s survive it,
and a stale front can then draw resets for a successor's connections. The first idea was to put the front's clock in its heartbeats. That leaves
a window of one heartbeat, and fails with the front's daemon. So the clock is in the 14 spare bits of every tunnelled packet, and the packet
that could draw the reset is the one that forbids it. An answer that the agent got before the pause does not count either. A packet
that was delayed by 200 ms looks the same, which is why the lease is left alone: a mistake there would stall clients, and here it only puts a reset off for a second.

**A restart while taking buckets back.** Both gateways kept that wish in memory, so after a restart the old connections went to the successor. The
holder's route now records it, and the holder reminds the owner in answer to each `Recall`. Storing it in the store would have come too late:
follow-ups begin before an agent has joined.

**A source fails while its target has no agent.** A drain stores an intent for every bucket, and such a bucket goes to the target, which may have its
connections. With no agent there, new clients waited for it. A third gateway cannot simply take over: the target would later activate the handoff, and reset
what it does not know. So the third first marks it as returning, which ends its right to reset and makes it cede, and waits as for an unheard one.
Having the fronts mark every gateway with no agent was simpler, but then each restart of the fleet's agents would end in a census by each.
In 5,000 simulated schedules a target was bypassed 32 times.
