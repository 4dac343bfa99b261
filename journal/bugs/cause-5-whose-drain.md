# Cause 5: commands inferred whose drain it was

Narrows W61b (W69c is what is left of W69b), and closes W68b and leads 3, 4, 5, 18 and 19 of [the testers](../reviews/testers.md).

**The problem.** A node has one mode, and three parties drain it: an operator, a roll and a shutdown. Two of them undrain later, and had to guess whether anybody else still needed it drained.
The boot read a note on the disk and a key in the store. An operator's drain read the roll's record, and took silence for "no roll". The shutdown read `relay.yaml` and the certificates afresh, and salvaged what it could.
[W13](W13-whose-drain.md), [W64](W64-a-roll-undoes-a-drain.md), [W68](W68-a-shutdown-in-a-drain.md) and [W69](W69-a-typo-and-a-reboot.md) each added a guard, and each left a case.

**The change.** Each daemon keeps a set of orders in a file (`daemon/orders`). `Order` adds a party, and `Lift` removes some and undrains if none is left, under one lock. A party orders before its drain, and again after it. Only the second is relied on.

Two rules spare all other bookkeeping. Orders mean nothing while the node serves, so `undrain`, `cancel` and a drain that gives up need not know of them. And a node that is drained with no orders has one of an unknown party, which no boot lifts.
That one rule covers a new disk, a disk that cannot be written, and a drain by 63ae1b46.

| option | verdict |
|---|---|
| orders in the store's records | Lost with the store, or put back from a stale memory, which is W68b again |
| one file for a host, written by the commands | An operator is on another host. And the front's undrain must share a lock with the order |
| an undrain that lifts only the operator's order | `relay undrain` must make a gateway serve, also after a shutdown that no boot has undone |
| refuse a drain whose order cannot be saved | A failing disk is a reason to drain. The order is kept in memory, the file is removed, and a file that cannot be rewritten at the start is not believed |
| the daemon runs the shutdown's drain itself | The tries must outlast a crash of that daemon, and a daemon of 63ae1b46 needs the command to do it anyway. So the socket gives the command the daemon's stores and identity, and there is one path |
| an abstract socket | Any user could take its name while the daemon restarts |
| an operator's drain exits 0 in a roll's turn | The roll leaves it drained, unless the hook replaces the disk: a roll must lift an unknown order, or it could neither reimage nor upgrade. So it still exits 1, but now also if the roll's record cannot be read |
| delete the roll's two minutes of doubt (`MayReboot`) | Kept, at 15 lines. It is all that protects a host without the units, and its two tests would have had to go |

**W61b** needs no doubt under the units. If the hook's shutdown comes first, its order makes the host unhealthy until the next boot. If the roll's undrain comes first, that shutdown drains it again. Fronts keep orders too, which is lead 5.

The first version lost an operator's order if it came before a resumed roll's hook, and that replaced the disk. The roll now notes such an order in its turn (`TestAnOperatorsDrainBeforeAResumedHookOutlivesANewDisk`).

**The leads.**

| lead | reproduced by | fix |
|---|---|---|
| 3: a renewed key that the daemon cannot read | `TestARenewalThatADaemonHasNotTakenUp` | `doctor` shakes hands with each local daemon, and compares its certificate and its authorities with the files. A store's member has no socket, so this uses TLS |
| 4: a roll, and no store | `TestADrainDoesNotCallAHostSafeThatARollWillPutBack` | the roll lifts only its own |
| 18: `prerm` with a stopped agent | `TestRemovingThePackageStopsNothingIfTheDrainFails` | it always drains. A host that is drained or has left the fleet, and has no clients, passes with no daemon |
| 19: a member at a second address, or rejoining | `TestARollFindsAMemberThatIsRejoiningAtAHostsSecondAddress` | daemons say all their addresses; a learner is listed, with no vote |
| 19: one name at two addresses | `TestOneNameIsNotGivenToTwoAddresses` | a newcomer is refused. A fleet that has one already still starts, and a roll refuses that name |

**Upgrade.** Checked on a lab of the build before: the new command rolled and drained old daemons; after an upgrade and a boot, the operators' drains stood and the shutdowns' were undone. For the last, a shutdown that no daemon answers still writes the old note, which lets its boot lift an unknown order.

**Cost.** Three calls and one synced file for each daemon in a drain, in place of two writes and two reads of the store. Deleted: the store's key, the salvage of the file, the search by name. The whole is longer than what it replaced, against the estimate, since the new parts serve both daemons and the old ones too.

## The second reading

A model that wrote none of this read the changed tests, and tried the real programs.

| tests | verdict |
|---|---|
| the shutdown's, of a bad file and a half-renewed key | Stricter, with real clients, but only with a daemon that answers in 3 s. The salvage had worked beside a paused one. Added `TestAShutdownWithAMistakeInTheFileWaitsForAPausedAgent` |
| `TestAShutdownDoesNotGuessItsFleet` | Nothing stood in its place. Restored, and given an empty file too |
| `TestABootDropsItsNote...`, W68b's, and the helpers `shutDown` and `bootUndrains` | As strict about clients: the state is now read, over a real boot. No test says that the boot spares its wait for a worker, which costs only time |
| W61b's | Weaker: its set-up gained the unit's drain, and it watched for 3 s in place of a minute. The old set-up and limit are back as `TestNorOnAHostThatNoShutdownDrains` |
| the roll's with renamed options; `prerm`'s; `confine.sh` | As strict, or stricter |
| `TestOnlyARollbackStops...` | Went with the code for 0.1.0, and said nothing of clients |

| found | with its trigger left out | fix |
|---|---|---|
| A disk says "a shutdown", and turns read-only. `drain` exited 0, and the boot refilled the host. The file can say so for weeks, since `undrain` does not touch it | stays drained | The daemon knows what it last saved. The drain is done, but exits 1 |
| A host whose address is on `lo` was not found, so its shutdown drained nothing. It used to be found by name | drains | That link's addresses count too |
| A mistake in `relay.yaml` and an agent that is paused: the shutdown gave up after 3 s | drains | With bad files it waits for any daemon that has the socket |
| A host of 63ae1b46 undid a new command's drain, which its own command's had survived | stays drained | The command writes the store's old key for a daemon that keeps no orders. To refuse would have failed every repeated drain in an upgrade |
| W61b without the units | | The units tell the daemon `drains-at-shutdown`. Without that, the roll doubts the first boot that it hears after the hook. A lab says so too: its nodes go off at once, and each turn would take two minutes |

These held: `undrain` after a wiped disk, a wiped store on either side of the boot, a death while off, and eight races of a drain with a boot on a host that is gateway and front.

**The key on the socket** stays. It goes only to root and to the user who reads `key.pem`. A socket that signed would give those the same power, in more lines. A copy on disk would outlive the daemon.
A drain by the daemon would end with it.

**Left.**
- An older command places no order. And the boot that upgrades a host undoes a drain that only its old daemon was told of, during a plain reboot's shutdown.
- Two minutes were a bound, and no proof; and with bad files and no daemon on the socket, a shutdown drained nothing. [W61b](W61-one-reboot-for-another.md) and [W69c](W69-a-typo-and-a-reboot.md) have since closed those, and the socket is gone.
- A member of the store at a host's second address is missed by the warning about other drained hosts, and by a resumed roll while that host is off. Each hook still needs a healthy majority at its start, so at worst a parallel roll loses the store for one reboot. This was read, and not run.
