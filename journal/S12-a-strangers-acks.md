# S12: a stranger's ACKs keep a dead gateway alive

**How it showed.** Twelve bare ACKs a second kept a gateway that had lost power from being declared dead. Its clients got silence, and no reset. `relay dead` was refused too.

**Cause.** A successor took acknowledgements that move on for a sign that the old owner still serves. Anybody can send those.

**Fix** (`bpf/witness.h`). The sign is now something that only a living gateway can have told its client. The successor's copies carry a nonce. The gateway sends four bytes that
the client has already acknowledged, at sequence numbers that end in a keyed hash. The client reports each as a duplicate, and the successor checks the 48 bits.
One wrong number spoils the others, so they cannot be found one by one.

**Not taken.**

- *Count only the tuples that the gateway had, or only open ports.* A stranger can open one beforehand.
- *Cap the delay.* That resets the live clients of a gateway whose answers to the fleet are filtered.
- *A hash in the low bits of TCP timestamps.* It gives a few bits for each message, steps the clock back, and many clients have no timestamps.
- *One byte, much further back.* A firewall that tracks windows may answer that with a reset. These are at most 4,097 back.

**Tests.** `TestAStrangersACKsKeepNoDeadGatewayAlive` in the lab; `TestNoClientCanSpeakForAGatewayThatSendsNothing` and its neighbours in `datapath`.
`TestAGatewayThatCanAnswerOnlyItsClientsKeepsThem` is as it was. Only Linux clients were tried.

**Cost.** While a gateway is unheard and yet serving, a client that sends gets up to four tiny segments every 2 s. A client with no SACK is no witness any more ([K14](K14-idle-clients-prove-nothing.md)),
nor is one behind a firewall that shifts sequence numbers. A gateway of 0.1.0 cannot be seen serving, nor can one whose fronts are all of 0.1.0.
Over a veth, where a tunnelled frame cannot grow, a bare ACK with no options is too short to be made into a challenge. A client that was challenged can repeat its answer for up to 9 s after the gateway has died.
