# W60: a shutdown kept to an earlier drain's pace

**Found by:** a tester of the operator's tools.

**How it showed.** A host was rebooted during `relay drain --within 1h`. Its shutdown moved 16 connections in the five minutes that systemd allows, and the other 82 were reset. With no earlier drain it took 0.12 s. That breaks P60.

**Cause.** A second request for a drain joins the one that is running, with its pace and its targets. A shutdown's did too.

**Fix.** A shutdown cancels a drain that has either, and begins its own. The gateway stays `draining` throughout.

**Test.** `TestAShutdownDoesNotKeepToAnEarlierDrainsPace` fails without it.

**Cost.** The earlier command exits 1 and says why, so a roll that gave it stops and must be run again. A shutdown may use targets that `--to` had left out.
