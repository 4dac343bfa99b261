# R5: `Retire` returned nil though another gateway had cut its clients off

**Found by:** a tester of 6ddb613d. A port's last worker retired, and one borrower's release ended what arrived. 9 to 14 clients were cut off, and a deployment would have gone on.

**Cause.** Only a transfer on the same host promised the worker a receipt.

**Fix.** Transfers and handoffs have the same record, which names the retiring workers that gave its connections, and tells them.

It first told them as soon as connections were taken up. A tester's borrower said goodbye to a third, and `Retire` returned nil. It now waits for each trial.

**Test.** `TestARetiringWorkerHearsWhatAnotherGatewayMadeOfItsConnections`, and the loan in `TestNoWayOfMovingHidesABadReleaseOrFeedsIt`.

**Cost.** `Retire` waits for the trial, and up to 30 s for a gateway that says nothing. A worker may be told of a loss on another port, if one handoff carried both.
