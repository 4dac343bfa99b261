# Upgrading from a real release

Every version was 1, so any mix of builds was admitted, and no test ran a real older program. Meanwhile the gate's maps had been reshaped, and the code that served 0.1.0 deleted.
[A fleet that was half 0.1.0](../reviews/testers.md) had failed three kinds of fault, once each.

## What changed

- **The maps are at version 2.** A daemon of this build never takes over from one of 63ae1b46, so it always starts after a boot.
- **A daemon that boots refuses a fleet in which one of 0.1.0 answers** (`daemon/join`). It has no traffic yet, so the refusal costs none.
- **The wire is at 1 and 2.** Nothing is sent differently at 2. A new fleet starts there and an upgraded one is raised to it. Both older builds then refuse themselves, and a boot asks nobody.
- An orderly stop leaves the hold with systemd, which was one clause of [K17](../bugs/K17-held-for-no-agent.md). `systemctl stop` still empties the store: keeping it takes systemd 254, and Debian 12 has 252.
  The agent takes the hold back each time that it opens the gate, or a new incarnation in the same process would find the device busy. The test sees that systemd has it and that the next agent starts.
  A stop in the middle of a handoff is not tested: the trap that holds an agent there also keeps it from exiting.
- The agent no longer empties systemd's store of what another build has left. It did so before its own refusal, so it would have closed sockets that the old agent could still have saved.

## How to know 0.1.0

Both releases give the same versions, and both call themselves 0.1.0 unless a package names them.

| option | outcome |
|---|---|
| Speak only wire 2 | It shuts out 63ae1b46 too, so there is no upgrade under load |
| Go by the store: no `knows_commits`, no front's key | A store that 0.1.0 wrote would be refused after its daemons had all gone |
| Refuse in each probe, before a handoff | It misses fronts and failovers, in which the three faults lay |
| **Ask at the boot:** an agent whose probe has no fitness, or a front that answers and has no key in the store | Chosen |

It does not see a daemon of 0.1.0 that is silent just then, or that starts later. Only raising the versions keeps that out.
Until they are raised, a boot makes one call to each gateway, and waits 3 s if one is off. A front of 63ae1b46 that has just joined has no key for a moment; a daemon that asks then exits, and its unit starts it again.

## What was run

All with the real programs, built from their commits.

| run | result |
|---|---|
| `TestAFleetOfTheLastReleaseIsUpgradedUnderLoad`: 3 gateways, 2 fronts, 3 stores, the log; 120 clients of echo, Tidewater and the proxy. By a roll, by an operator's drain, and by a shutdown alone; old workers under a new agent, and the reverse | No connection lost, no wrong byte, no publication missed. About 90 s on three busy cores, with the old build's compilation |
| `TestAFleetOfTheFirstReleaseIsRefusedUntilItsDaemonsHaveStopped` | Refused for an agent and for a front. Its store then opens, with its members and its drains |
| Once, both packages under systemd in a guest with Linux 6.1, with clients | The upgrade left the old agent running, and said why. With that killed, the new one was refused over and over, and clients went on. The old package mended it. A plain reboot with the new package drained, and the boot undrained |
| Once, three hosts that are each gateway, front and store, with 500 clients: a roll to this build, its log, and then both back | Nothing lost |
| The promise check on four gateways and two fronts, half of each build; then with the halves swapped. Half-open sockets on a frozen gateway, a stale front, and a target that dies | All six held, with 19,674 connections |

I expected the proxy's state, the log's new secret or the lease to break between the builds. None did.

**One failure, and a wrong guess.** On an earlier commit the half-open round failed on the mixed fleet: the drain of a gateway that had just returned waited 46 s for 16 handshakes, and gave up. No client was harmed.
I blamed the mix. But a fleet of that commit alone failed in the same way, for 26. The drain repeated each SYN-ACK while its owner was deciding, which kept it young, and each list gave it another 10 s.
That had been [fixed meanwhile](../bugs/cause-10-who-has-a-tuple.md), and the runs above are from after it.

## Left

- A package that is installed with no reboot leaves a daemon that cannot be restarted. Its script could refuse the install unless the host is drained, but that would stop every unattended upgrade on that host. It warns.
- By reading: a connection no longer brings its age when it moves. So an owner of 63ae1b46 that finds two open sockets on one tuple falls back on its own more often. That takes a failover, a reused port and a stale front, all during the upgrade.
- Not run: a NATS of one's own, a log that was open, and clients with TLS at the proxy.
