# Draining at shutdown

**The problem.** A plain `reboot` should keep a gateway's connections. Restarting the agent, a worker or the package must not drain,
and a boot must not undo a drain that an operator or a roll asked for.

| where the drain goes | |
|---|---|
| the agent's `ExecStop` | every upgrade would drain, and the workers would be stopping by then |
| one unit that undrains as it starts and drains as it stops | systemd skips `ExecStop` if the start failed or has not finished, so a boot without the store would disarm the next drain |
| **a unit that only stops, and another that undrains** | chosen; a file carries "it was serving" across the boot |

Neither requires any other unit, since systemd passes a restart along `Requires` and `PartOf`.

**What failed.** `systemd-analyze verify` and `security` passed units that could not start. Only root may enter `/sys/fs/bpf`, so the
first version hid all of `/sys/fs` and bound the pins back in, which left `ProtectControlGroups` nothing to protect: `226/NAMESPACE`.
Only booting systemd showed it.

**Run by hand,** under systemd 252 as the first process of a container, with clients connected: all seven units; a plain reboot
(drain, workers, agent, network, in that order; serving again 1.6 s after the agent's start); an upgrade; an upgrade to other maps,
which left the old agent running until a reboot; and removal, which drained. No connection broke. Exposure is 2.4 of 10 for the agent.

**Not run:** systemd on a machine of its own. So not udev (we gave `/dev/net/tun` its usual mode by hand), nor systemd's own mount of
bpffs. The containers could not raise limits or manage devices, so `LimitNOFILE`, `OOMScoreAdjust` and perhaps `DeviceAllow` had no effect.
`test/install` does not boot systemd. It checks the units as text, and runs a lab with their capabilities and without root.
