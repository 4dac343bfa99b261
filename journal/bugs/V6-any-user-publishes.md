# V6: any local user could publish

**Found by:** a review of the limits that the documents admitted.

**How it showed.** With the defaults, user 4321 sent every client a message, and closed them.

**Cause.** With no secret, loopback was the only guard.

**Fix.** The proxy asks the kernel whose the caller's socket is (`fanout/owner`), and admits root, services and its own user. Others get 403. `--publish-without-key`, which the lab uses, still admits anybody.

**Tests.** `TestWithNoSecretNoOtherLoginUserPublishes`.

**What lost.** Making a secret by default, which would stop every backend that follows the guide.

**Cost.** One netlink query for each call with no secret, not measured. A backend that runs as another login user needs a secret. So does one that closes its socket without waiting for the answer, since that socket is then nobody's. The fix's tester lost 90 of 100 such calls in silence, so each refusal is now counted and logged.
