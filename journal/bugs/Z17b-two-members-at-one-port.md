# Z17b: two members at one peer port on one host counted as one

**Found by:** the author of [Z17's fix](Z16-members-that-the-command-did-not-see.md), who listed it as open. It was then shown with etcd 3.4.

**How it showed.** A gateway's host ran two of three members, at two addresses and one peer port. Their names did not resolve for the command, and `store` lacked them. The drain exited 0, and the store had no majority without that host.

**Cause.** The command supposed one such member for each port.

**Fix.** A host's daemon now lists the listeners that are bound to one of its addresses. Two members at one port need two of those, so the command supposes as many members as there are. A roll does the same.

| option | verdict |
|---|---|
| Suppose one for each of the host's addresses | Every gateway has its VIPs, so no drain would pass. |
| Connect to the port at each address | One wildcard listener answers at all of them, and a firewall may hide both. |
| Ask each address which member it is | It is exact, but such members are often out of the command's reach. That is why `store` lacks them. |

**Test.** `TestAHostThatListensAtThePeerPortOnTwoAddressesHasTwoMembers`.

**Cost.** Two more calls for each host, and only if some member's host is unknown. One member that listens for its peers at two addresses of a family now counts as two, until it is listed in `store`.
A member in a network namespace of its own is not seen, nor are the listeners of a daemon of 6ddb613d.
