# W2: a shutdown gave up too soon

**Found by:** the review of 10ca791.

**How it showed.** A reboot dropped every connection if the store was away for over 10 s, or if the host's name had changed since its agent started.

**Cause.** `relay host drain` read the store once, outside its loop, and took "the agent never reported progress" for "nothing remains".
It looked for the host by name alone.

**Fix.** All of it is tried again until the agent itself says that it has no connections, which needs no store. Unless a setting gives a name that the
fleet knows, the host is found by the addresses on its links. Removing the package, which stopped the workers whatever came of the drain, is now refused if that fails.

**Tests.** `TestAShutdownOutwaitsTheStoreAndFindsARenamedHost` and `TestRemovingThePackageStopsNothingIfTheDrainFails` fail without the fix.

**Cost.** A gateway with connections and no store now takes the whole five minutes to shut down, as does the last of three hosts. One with no clients, whose agent does not answer, takes 30 s.
To remove the package from the last gateway, stop `relay-drain` first.

**An agent that crashed in the shutdown** stayed down, since systemd restarts nothing by then. `relay-revive.service` stops side by side with the drain, and until that ends it starts any daemon
that has ended, with `--job-mode=ignore-dependencies`. It leaves alone one that was stopped before, since that host may have left the fleet. A supervisor inside the agent's unit would have died with `systemctl kill`.
The cost is a unit that runs a script as root, with no capabilities, during a shutdown.

`TestUpkeepUnderSystemd` kills the agent twice in a real shutdown, under systemd 252, and has the real `dpkg` refuse to remove the last gateway's package.
`TestAnAgentThatCrashesInAShutdownIsStartedAgain` runs the script against a stand-in.

**Review,** by reading. The script runs only root's files, ends with the drain, and at worst delays a shutdown by its unit's six minutes.

## It still gave up, when the agent could not speak for its clients

**How it showed.** On an overloaded machine `TestUpkeepUnderSystemd` lost its clients at the reboot. The agent took 46 s to start again, and the drain waited 30 s for it.

**Cause.** Only the agent was asked whether clients were left. So the drain gave up after 30 s with no agent, after one try if the store was away too,
and at once if a try failed and a new agent, whose workers had yet to link to it, then counted none.

**Fix.** The kernel is asked too, for connections at a VIP. That takes no privilege.

**Test.** `TestAShutdownWaitsForClientsOfWhichTheAgentSaysNothing` has those three cases, and each fails without the fix.

**Cost.** A gateway with clients, whose agent never comes, takes five minutes to shut down. Until the store has named the VIPs, any address that was added to the loopback link counts as one.
So with no store, a front that has a BGP session from such an address takes that long too.

**Review.** Nothing was found. The two cases with no store were seen to fail without the fix. On a lab the command ran as a user with no capabilities.
With only IPv6 clients, no agent for 40 s and no majority of the store for 20, it waited, drained, and lost none. With only the gateway's own connections to its VIP, and no agent, it gave up after 32 s.
