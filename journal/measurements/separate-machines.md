# A fleet on separate machines

**The question.** Everything before this shared one kernel, one clock and a network with no ARP. Does Relay hold without them,
installed as [the guide](../../docs/guides/install.md) says?

## The fleet

22 virtual machines, on Linux 7.3 and AMD EPYC: 12 gateways and 4 fronts of 2 cores; 3 stores of 1 core, running Debian's etcd 3.4.23;
a router and a client machine of 4 cores; and one of 2 for the operator and Tidewater's backbone. There were 4,096 buckets.

Their network routed only their own addresses. So each machine ran Debian 12 in one container, under real systemd, with VXLAN for its
link. A script followed the guide in each: the package, the units, the certificates. It differed in that etcd was installed beforehand,
and packages went in with `dpkg -i`. A **reboot** was `systemctl reboot`, and then a new network namespace and bpffs, on the same kernel.
A **power loss** removed the link, killed everything, and dropped etcd's unsynced writes.

The load was the [audit's](../../lab/audit/README.md) clients, slowed fourfold, with their judges of bytes, replies, messages and logins:
about 5,500 connections at once, 125 new ones a second, and 4 MB/s. A capture at the router showed every change of sender. At each
gateway's death we listed its sockets, so that no loss was excused by a guess. The scripts were for that network, and are not kept.

## Results

Each row is one run, with `relay roll --parallel 3 --reboots` through all 12. Times are noisy: the machines' hosts were shared.
Stall is a connection's worst delay in ms, path included.

| | build | roll | connections | lost | p99 (max) stall: control | moved | unmoved |
|---|---|---:|---:|---:|---:|---:|---:|
| upgrade in place, then roll | 00a3c65 | 28.5 s | 20,641 | 0 | 16 (25) | 153 (265) | 21 (246) |
| the same | fa20f8a | 27.4 s | 19,610 | 0 | 11 (25) | 19 (90) | 12 (44) |
| clocks up to 38 min out, and stepped by 10 min either way | 6e35787 | 35.5 s | 18,057 | 0 | 10 (17) | 31 (97) | 10 (57) |
| delay: gateways 10 to 15 ms, stores 25, one front 40; clocks still out | 6e35787 | 52.5 s | 20,499 | 0 | 301 (609) | 122 (327) | 104 (309) |
| power: a source in mid-drain, an empty gateway, a front, a store, all stores | 00a3c65 | resumed twice | 29,555 | 206 | | | |
| power: two targets | 00a3c65 | **hung** at its end | 27,406 | 1,089 | | | |
| power: two targets, a front, all stores | 6e35787 | stopped at 11 (below) | 27,480 | 1,138 | | | |
| partitions (below) | 6e35787 | 103 s | 28,871 | 590 | | | |
| all gateways cut off, for 12 s and 15 s; no roll | 6e35787 | | 12,983 | 2 | | | |

In no run was there a wrong byte, a lost message, an extra login, or a change of sender at which a timestamp or an acknowledgement fell.
A roll moved a connection 1.25 times, as it must with 3 of 12 out first. Upgrading all 17 daemons under load showed in no stall (p99 16
and 10 ms). Drains were paced with `--within`, at 4 s for the clocks and 20 s for power and partitions, so that faults would meet them.

The partitions were: the gateways in two halves, both ways and one way; a front; one store; all stores; a gateway for 2.5 s; and a
gateway for 15 s. The delay made 58 handoffs abort and be tried again. In a rehearsal those logged were late votes, probably
large snapshots in TCP's slow start.

**Every loss**, against [the promises](../../docs/reference/promises.md):

- 3,023 were on a gateway that lost power, or was cut off for 15 s, by its own list of sockets. Their resets began 5 to 8.3 s after the
  fault, and the last client learned of its own after 17.6 s, when it next sent or read. None was lost in a handoff, and none hung.
- 2 had been closed by the application, with a client that had stopped reading, and were reset about 62 s after they opened. That fits
  the library's `Linger`: the cuts would have taken the window update and the probes. We inferred this. The promises did not mention
  that limit, and now do.

The third power run stopped because our script rebooted a drained gateway before its hook began, so the roll rightly said that it had not
rebooted. That spoiled the next run too, which only finished that roll, and so met the partitions with no drain: 500 lost, all on the
buried gateway. The row above is its repeat.

## What it found

- **The first gateway back from a shared outage condemned the rest.** While no gateway answers, none is buried. But the first answer
  turned the others' silence into proof, and ARP brings them back at different moments. Seven healthy gateways of 12 were condemned
  within 160 ms, and that rehearsal lost 3,677 connections. A front that was deaf now waits a whole silence before its word counts (1957f50).
  Restarting its counts would also do, but then one front's short cut would delay every burial.
- **A roll that had to ask a gateway again never ended** (6e35787). A closure cleared a copy of a loop's variable.
- **The guide** gained a last-resort route for the VIPs, for the moment after the router boots. For the units, see [units.md](../decisions/units.md).

Left as it is: when such an outage ends, the first front to hear a gate can get the others evicted for a second.

## What limited it

The router's machine sent every packet through one thread of a userspace tunnel, and a client's packet crosses it twice. At the size above,
that thread used two thirds of a core in a rehearsal. With 2.7 times the traffic, the control's own p99 was 4.3 s. Relay's
daemons were nearly idle. So this says nothing about throughput, or about a drain of more than about 1,000 connections.

Pauses of 100 to 600 ms struck now and then, with no drain running too. Where we looked, they hit all gateways' clients alike.
One made the first row's 153 ms, and one the delay's control. We did not find their source.

**Not tried:** physical NICs, a reboot of the kernel, a router of another make, and packet loss. The router lost power only in a rehearsal,
at 68f17cc: twice, for about 4 s and 13 s, with no connection lost. No fault was aimed at a step of a handoff, and each run was made once.
