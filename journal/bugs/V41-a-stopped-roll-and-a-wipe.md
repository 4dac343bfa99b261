# V41: after a wipe, a stopped roll failed for good

**Found by:** the audit. It was then written down as a limit.

**How it showed.** A hook failed, which left its gateway drained, and the store lost its contents. The same command then passed that gateway over, and could take out no other for the reserve. That breaks P57.

**Cause.** Only the lost record said which hosts the roll had out.

**Fix.** Each such host has the roll's order on its own disk. A roll that follows a lost one asks for those, and takes them up as if their hooks had begun. It does not know their ports, so it demands those that all the serving gateways have.

**What lost.** To do so in every roll would also undrain the hosts of one that was abandoned, which are the operator's to judge.

**Test.** `TestTheSameCommandFinishesAStoppedRollThatTheStoreLost`.

**Cost.** Hosts that were already patched get the hook again, as before.
