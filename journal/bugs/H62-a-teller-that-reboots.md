# H62: nobody told a front without its daemon, if its teller had rebooted too

**Found by:** a tester of the core.

**How it showed.** Four hosts were each a gateway and a front. gw2's front had no daemon. gw1's clients were moved to gw4, and gw1 lost power for two seconds.
gw2's front went on steering them to gw1, which had forgotten them: 26 clients of a healthy gateway hung until that daemon was back. That breaks P18.

**Cause.** Only the nearest front tells [one with no daemon](H12-a-front-without-its-daemon.md), and only after it has seen a gateway go. Here that was gw1's own front, which had just booted and had seen nothing.

**Fix.** A daemon that starts assumes that it has missed one. The tester's case now keeps all 400 clients, after a wait of up to 6.9 s.

**Test.** `TestAFrontThatHasJustBootedTellsOneWithNoDaemon` fails without it.

**Cost.** A front that starts while the next has no daemon sends it up to 25,000 small packets a second until it has one, though no gateway may have gone.
