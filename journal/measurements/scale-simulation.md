# Simulating 30 million connections

## The problem

A roll should move each connection about once and overload nobody. Both depend on how many gateways there are and how many are out, so
a lab of a dozen cannot show them, and no machine that we have holds 30 million sockets.

## What to model

| option | size | |
|---|---|---|
| `internal/sim`, with 500 nodes | every packet and socket | it is made for a few connections and a second or so |
| counts for each bucket | 2^20 | cannot say how often one connection moved once there is churn |
| **12 bytes for each connection** | 360 MB, and 170 MB for the fronts | chosen: 39 s of CPU |

A connection notes its bucket's epoch when it is born. Every handoff raises that by one, so its moves are a subtraction, and a handoff
never touches a connection. Fronts get each handoff's claims alone. The real store sends a gateway's whole record, so the simulation
says nothing of the store's load.

Churn could flatter the figure. Over all 55 million connections that were ever open, the roll made 0.58 moves each. We divide by the 30 million
that are open at once, which gives 1.046 with churn and without.

## What the simulation showed

The planner met its target as it was, so it was not changed. The table is in [docs/scale.md](../../docs/lab/scale.md).

| simulated, with 25 out | moves per connection | with a rebalance | peak connections |
|---|---|---|---|
| the roll's plan | 1.046 | 1.098 | 1.11 |
| each drain picks the lightest of 16 at random | 1.152 | 1.290 | 2.06 |

Moves are the smaller difference, since a gateway that has just come back is also the lightest. What plain drains get wrong is the peak:
two of them find the same empty gateway, and each fills it.

Moves per connection are 1 and the share of the fleet that is out, whatever the drain rate, the reboot or the churn. So 1.2 allows a fifth
of the fleet out, or a tenth if the rebalance is counted.
