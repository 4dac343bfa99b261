# Splitting the agent

**The problem.** `daemon/agent` was 84 files and 7,900 lines in one namespace. Any file could reach any field of the loop, and work on handoffs collided with work on the store.

**The change.** Four parts had no method of `loop`, and moved out: `agent/host` (the interfaces), `agent/linux` (their real side), `agent/member` (the records in the store and the pinned memo)
and `daemon/balancer`. No message, map or assertion changed.

**How.** A list of every identifier that crossed a new border, made with `go/types`, showed what was really coupled. The publisher sent seven closures to the loop, which are now the five methods of
`member.Loop`. The balancer's are `balancer.Gateway`. The real machine took the agent's whole `Config`, and used nine values of it. Only after those were cut by hand did a program move the files and export
the names that were still used from outside, which were 30.

**Wrong guesses.** Exporting whatever was used from outside would have made about 90 names public, most of them fields that `serve` filled in. Constructors took those back. And the drain's mark
looked like part of the drain, but its test reached into the membership's channel, which showed where it belongs.

**Left.** The ports and the egress have methods of `loop`, so moving them is a change of design, not of place.
