# O20: a drain that was queued outlived a cancel; and other leads

**Found by:** testers of the operator's tools, by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| `cancel` or `undrain` exited 0, and the gateway was then drained | A drain that waited for a move was known only to its own call | The agent lists those, and both verbs end them | `TestACancelOrAnUndrainStopsADrainThatWaitsForAMove` |
| `--evict` gave up sockets with unread input, and said `evicted: 0` | Only resets were counted | They count too | `TestUnclosedSocketsThatAreGivenUpCountAsEvicted` |
| An upgrade kept stale orders on a host without systemd | `postinst` had already exited | It drops them first | `TestAnUpgradeDropsStaleOrdersWithoutSystemdToo` |

**Cost.** `evicted` may rise faster than its rate, since those sockets have no clients to pace.

**No bug,** by reading:

- *A drain of a dead gateway's name reaches whoever has its address.* No other name can join there until the dead one is removed, and an agent that has not joined takes no order.
- *A failed `--deadline` leaves the host's front withdrawn.* The power goes off all the same, and an announced front would take other gateways' traffic with it. A roll puts it back.
- *A stale read looks like an emptied store.* Every read of the contents is linearizable. If an etcd broke that, founding is conditional, and a wrong discard is one more loss that the fleet restores.
- *An unrelated scheduled reboot stops a roll.* That host is about to reboot, whoever asked. The roll names the remedy.
