# A gateway has buckets only while it can serve every port

This closes X34, V16, K61, V37, B2 and B8. W18b, X30 and X30b were breaches of the old P39 alone, and go with it.

## The problem

A bucket has clients of every port, but fitness was judged in four ways. The lender asked only whether any worker was left. A target counted a listener that a reload had removed (B8), and one with no backend (B2). Nobody looked at open ports (K61). A roll asked only whether a worker listened.
Scripts on unchanged programs showed the cost. SIGTERM to one service's only worker cut off 200 of 200 clients. A roll whose patch blocked the backends said "Patched 3 of 3 hosts", and 0 of 30 clients were answered.

[Two](../bugs/X34-beside-another-service.md) [fixes](../bugs/V16-a-gateway-that-keeps-its-share.md) had been undone because they moved clients with no command. The promises now have an order, in which connections come before that.

## The design

`Node.roomFor` is the one rule: a port is served if some server listens there that answers, has room and reaches a backend. Offers, probes, the lender, `status`, `doctor` and the roll all ask it.
Every judgment is relative. A source asks only for what it can serve itself, and a lender needs a borrower that serves more than it does. So a fault that all gateways share moves nothing and blocks no drain.

## Options

Only the chosen ones were built, so the others have arguments and no numbers.

| question | chosen | not chosen |
|---|---|---|
| Which ports does a gateway owe? | Those that it has served. | All that any gateway serves. The first gateway to start a new service would be given the whole fleet. |
| What stops it taking its buckets back too soon? | The borrower, whose offer now asks for all its services, as a drain's does. That needs no memory, so it outlasts an agent. | The lender's own word. With the earlier patch for X34 it took them back, and refused every new client. |
| How does an edge know that it has no backend? | A SYN each second, whose SYN-ACK it answers with a reset. The backend accepts nothing. | The health checks: a lone backend has none, and would now see connections that no client made. Failed dials: a drained gateway has none, and that is the one which a roll must judge. |
| What keeps a backend's outage from moving the fleet? | A lender first looks after 4 s, and must find borrowers at every look for 4 s more. Gateways notice an outage, and its end, within 3 s of each other. | A grace alone. After a long outage it has run out, and the last gateway to notice the end would lend to the first. |
| And a gateway that fails again and again? | Its wait before it reclaims grows fourfold each time, to five minutes. | A fixed wait. |
| A full gateway? | It gives half of its connections for good, if the others have room for all. | Lending all. It is then no longer full, takes them back, and is full again. |
| A host that is going down, with only a target that lacks a port (V37)? | It moves, and exits 1 with the port. | Refusing, which loses every connection. |

In `loan_test.go`, a backend that flaps with any period up to two minutes, seen up to 3 s apart, moves nothing in an hour. A gateway that alone fails for 30 s of each minute lends three times and reclaims twice.

## Traps

- The earlier patch for V16 polled with `CheckWorkers`, whose answer earns 200 ms of trust, so a drain just after a hang took the worker for well. The lender now has polls of its own, which earn no trust, and by which no handoff judges a worker.
- With `--reboots=false` a roll wants only a second of health, and an edge takes up to 3 s to notice a silent path. So a worker says whether it checks backends, and the roll then waits 4 s after its hook.
- An agent of 4c1246d1 would look for a worker at an open port, and refuse every bucket. Open ports therefore travel in a field that it ignores.
- A lender noted its buckets as lent even while an operator's move kept it from lending, and would later have asked for what that had moved.

## What is left

- A fault that only the egress addresses meet is not seen, nor is a lone backend that accepts and then fails.
- A worker that is hung and has no link counts as one that has only lost its link, so its gateway keeps its buckets.
- A service that is removed one gateway at a time gathers the fleet's clients on the last to have it, as far as that has room.
