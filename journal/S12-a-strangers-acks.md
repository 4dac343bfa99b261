# S12: a stranger's ACKs keep a dead gateway alive (open)

**How it showed.** Twelve bare ACKs a second kept a gateway that had lost power from being declared dead. Its clients got silence, and no reset. `relay dead` is refused too.

**Cause.** A successor takes acknowledgements that move on for a sign that the old owner still serves. It believes any tuple.

**Why it is open.** Three fixes were weighed, and none was built.

- *Count only the tuples that the gateway had.* Nobody else knows them, and a stranger can open one beforehand.
- *Count only open ports.* The stranger changes one number.
- *Cap the delay.* That resets the live clients of a gateway whose answers to the fleet are filtered, which is worse. `TestAGatewayThatCanAnswerOnlyItsClientsKeepsThem` forbids it.

The sign must be something that only a living gateway can have given its client, such as a keyed hash of the time in the low bits of its TCP timestamps. That touches every segment that it sends.

**Test.** `TestAStrangersACKsKeepNoDeadGatewayAlive` is expected to fail.
