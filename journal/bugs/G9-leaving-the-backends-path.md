# G9: a client could leave the path in `--backend`

**Found by:** a tester of the proxy.

**How it showed.** With `--backend http://app/public`, `/../admin` and `x:/admin` reached other paths, signed.

**Cause.** The target was put after the prefix unchecked.

**Fix.** A target that is no path gets 400. So does one that any server could take to climb above its root, if `--backend` has a path (`proxy/internal/pass/target.go`).

**Tests.** `TestNoTargetLeavesTheBackendsPath`.

**What lost.** Cleaning the path. That changes what the backend gets, and servers disagree on `%2f`, `\` and `..;`.

**Cost.** Under a prefix, a few harmless paths such as `//../a` are refused.
