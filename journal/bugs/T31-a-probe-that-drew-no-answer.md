# T31: a probe drew no answer in a guest with Linux 6.1

**How it showed.** `TestAClientAnswersAProbeThatTheGateMadeOfAnEcho/IPv6` gave up after 30 s in one whole run of CI. [It had failed so once before](K18-window-probes-with-no-lease.md), before B1's fix touched that path.

**The cause is not known.** The unchanged test, with logging added, then passed 60 times of 60 in thirty guests. Nearly every case needed one probe and under a second.

**What the numbers rule out.** Thirty seconds hold about six probes, so this was a state that lasted, and not one lost race. A version that forced probes with repair mode was written for the lost race, and dropped for that reason.

**What could last.** The test drops the socket's own probes as soon as `ss` shows the persist timer. That timer also runs while the window is only small, and the gate may have failed to note the window's edge, which it
tries again only with the answer to a probe. In either state the gate would keep no probe, and nothing could end that. Neither was seen: on the host the window was shut in 72 cases of 72.

**The change.** The set-up now also waits until the window is zero, nothing is unacknowledged, and the gate has its note. A failure prints the counters and the socket. The limit and the assertion are unchanged.
If it fails again, B1's new check of the lease is the next suspect.
