# Trying to break receipts and lending

A model that wrote neither ran the unchanged programs on labs of three gateways, with checked echo clients.

## What broke

| trigger | seen, in two runs | without the trigger | at 4c1246d1 | with the fix |
|---|---|---|---|---|
| A small service ends on two gateways. The main one is at half of its room. | 537 and 531 of 600 new clients of the main service had no answer | 0 | 0 | 0 |
| A port's last worker retires during `drain --within`. | 29 and 83 of 600 were cut off | 0 | 86 | 0 |
| A port's only worker is restarted on each gateway in turn. | 679, 2,052 and 1,365 buckets, and much the same again | even | not run | not fixed (X48) |

**A loan ignored the borrowers' room.** Both lenders filled the third gateway, which could give nothing back, since they lacked one of its ports. A lender now needs room for its clients of each port that it still serves, and a quarter more.
The probe's one figure for room would not do: it is the smallest service's, and would stop most loans. A lender's own clients would not do either, since gateways that share its fault lend at the same moment. So it counts theirs too.
The price is that with too little room nothing is lent, and a retiring last worker's clients end, as at 4c1246d1. Gateways that never had the service are counted as sharing the fault.

**The lender was off during any drain,** however slow. Now a drain with `--within` drops its pace where the gateway would lend.

## What held

- Drains with and without `--within` or `--deadline`, `Retire` and `rebalance`, with 2,000 clients and 100 short ones a second. Handlers were prompt, silent or asleep, and some workers were of 4c1246d1. Handlers that sleep make a `Retire` take 5 s.
- Releases that exit on arrival, at once or later, or close after 300 ms: each drain exited 1, with 10 to 12 of 500 cut off.
- A loan during a store's outage, a target that lends during a drain, and a restart of a target's or a lender's agent.
- A backend that flaps moved nothing, and accepted none of the edge's probes.

Each of these was seen in one scenario: `rebalance` beside an unfit gateway exits 1 after 36 s; a lender takes nothing back while all gateways lack a backend; and a roll stops then, though its hook is not to blame.

## The changed tests, by reading

- The audit's P2 allows one loan and one return for each hang of 8 s, and its own tests reject the other cases. It does not require the loan; the new fleet tests do.
- The open-port tests, the floods, the lender's table and the drain's fakes keep their assertions. The limit on clients that are cut off is stricter.
- The tests of W18b, X30b and V5c assert the new rules, which allow more. X30's is gone with its rule.
- `TestALastWorkerIsLeavingOnceItHasRetiredOnePort` also checked which services a borrower must have. Its successor checks the port that is named.
- The pace's tests waive receipts, so they do not show the pace and the window together.
