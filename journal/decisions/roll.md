# Rolling a fleet

## Where connections go

**The problem.** A connection that lands on an unpatched gateway moves again. A drain that is left to itself asks 16 gateways at
random, so in a large fleet it seldom finds the one that has just come back empty.

| option | |
|---|---|
| any target | on a lab of 100 gateways with 5 out at once: 1.13 moves for each connection, and the fullest ended with 1.48 of an even share of buckets |
| every drain gets the list of patched gateways | drains plan alone, so 25 of them would each fill the same empty one |
| the same, with a quota for each target | needs a new request, and every drain to keep to it across retries |
| **each drain gets targets of its own** | needs only `--to`; also, no target takes handoffs from two drains |

Only the first to go have no patched target, so the floor is 1 + parallel/gateways. In the planner's test, a model and no lab, 500 gateways
with 25 out make 1.05 moves, and the fullest target has 1.045 of an even share. With loads spread by 30% it is 1.037 and 1.055, because the
lightest go first. On labs, with 2,000 echo clients, each gateway powered off and on, and no client harmed:

| gateways, and out at once | moves for each connection | the fullest, in even shares of buckets | time, on a host that was overloaded |
|---|---|---|---|
| 100, 25 | 1.25 | 1.04 | 30 s |
| 500, 25 | 1.03 | 1.16 | 300 s |

The 1.16 is probably the grain of a drain's batches, which hold up to 64 of such a gateway's 262 buckets.

**What failed.** The first planner spread each early drain over 16 targets, since those connections move twice anyway. With uneven loads
the first drains took all the light targets, and the last were left with the heavy ones: 1.21 of an even share. Taking the fewest that fit is simpler too.

**A wrong guess.** We expected about two moves with any target, and the lab test of six gateways to fail if drains ignored their targets. Neither
is so. Empty gateways pile up until the sample finds one, so the harm is mostly to the balance. The planner's own test has to carry that.

The last to go are left empty. Filling them is another parallel/gateways moves, and nothing moves unless a command asks.

## Keeping a hook away from clients

The roll runs in the operator's process, because the hook needs the operator's credentials. So it can be killed, suspended or cut off at any moment.

| option | why not, or why |
|---|---|
| let an orphaned hook finish | the next roll runs the hook again and undrains, and then the orphan reboots the gateway |
| wait out the hook's timeout before resuming | safe, but half an hour after every kill |
| `Pdeathsig` | reaches only the shell, and does nothing for Ctrl-Z or a partition |
| **a guard process, fed deadlines that only a renewal of the lock extends** | the hook has ended before anybody else can have the lock |

The price is that a store which is away for 15 s ends the running hooks, so `--lock-timeout` can be raised. The lock is a key that is rewritten, not an etcd
lease: a second roll can then tell a living holder from a dead one within a second, and need not trust the store's clock across an election.

The lock alone does not stop an undrain by hand, or by a roll that was suspended just before it asked for one. So the refusal is in the
agent's own write to the store: a **lockout** key, which is made in a transaction that also finds the gateway drained.

A hook like `ssh reboot` returns while the host is still healthy. We cannot know that a hook means to reboot, so `--reboots` says so, and health
then needs a new boot. At first a new incarnation would do, but a gateway that is cut off and buried gets one too, with its reboot still to come.
So the agent also reports the kernel's boot id, with its network namespace's cookie, which is what changes when a lab's machine boots. A number in the pinned
memo would have changed with any hook that removes the pins.

## When the store loses a lockout

The roll puts its record back at its next renewal. That is a second later, or much more if it is paused, and an undrain in between went through.

| option | why not, or why |
|---|---|
| the agent pins its own lockout | the hook reboots it, and the memo goes; and it may not have heard when the hook begins |
| every daemon remembers every lockout | they too hear of it late; and a stale one would put back a lockout that was lifted |
| no undrain for a while after any loss | how long depends on `--lock-timeout`, and fleets with no roll would wait too |
| **the daemons put back only that a roll had not ended** | they knew that already, and since before the drain: a front cannot pass the drain's barrier without it |

That mark locks out every drained gateway, until a roll saves a record or ends one. The price is that a stopped roll, once lost, must be run again or abandoned
before an undrain; `status` and the refusal both say so. A roll that finds the mark waits as if for a silent holder. It cannot know that holder's timeout, and
uses its own. So one gap is left: the lost roll is paused, it had a longer timeout, and the operator starts or abandons another.

## Removing a gateway

Deleting the record is not enough. A missing record means "the store may have lost it", so a peer would wait for that gateway for ever, and a front
that had missed the burial would go on renewing its lease. Keeping the record as dead would keep its name, and its line in `status`. So the
record moves to a list of removed addresses, and the next gateway at that address deletes it. Claims are never deleted by a removal: it waits for the heirs.

A removed front has the opposite danger. The router and the front both remember it, so it could return to the route with no barrier waiting for it.
A pardon is therefore conditional on the front's record, and a front that finds its record gone writes it again.
