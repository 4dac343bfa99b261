# What a failed drain says, and when

Three answers had looked wrong on a busy machine. Each was tried on a lab of three hosts, every one both a front and a gateway.

**`"remaining": 0`, with 23 clients still there.** The command printed its zero value whenever it failed before the agent's first report: with no store, no agent, or a front that would not withdraw.
It now prints `null`. To ask the agent once more would not do, since in most of those cases it cannot be asked, and a deadline leaves no time. We did not choose -1, which a script would add up.
If only some of several gateways have reported, and they have clients left, it prints their sum as before.

**`--within 5s` took 15.1 s,** when the host lost the store just after its front had withdrawn. The drain failed on time. The command then put the front back in service, and waited 10 s for it to be announced.
It still puts it back, but that wait ends with the 5 s: 5.1 s now, and the front served again after the heal.
A command that cannot reach the store or the agent at all still tries for 10 s. Only `--deadline` promises when the command returns.

**`--deadline` returned late. Not changed.** We expected a call that ignored the deadline, and found none. With the host or the store paused or cut off, it returned in time in 10 runs of 10: 1.86 s or so of 2, and 0.46 of 0.5.
On one core shared with 20 busy loops, `--deadline 2s` took 2.9 to 3.2 s. There `relay version` took 1.1 to 1.7 s, so that is the time that the process takes to start and exit.
The deadline counts from when `main` begins, less 150 ms. The kernel's start time for the process would be earlier, but it is that of the fork: after a script's `exec` it could use up the whole deadline.
