# A9: a moved WebSocket got another route's handler

**Found by:** a tester of the library.

**How it showed.** A site wrapped its listener in two `Upgrader`s. After a move, the second's clients were served by the first's `MovedIn`. That breaks P6.

**Cause.** The innermost listener takes every WebSocket. Only a comment said that one is the limit.

**Fix.** `Upgrade` looks at who would take its connection, and pins it if that is another. So it works, and a drain names it and the remedy. A second `Listener` logs that at the start.

**What lost.** To name an `Upgrader` by its place in the stack would cross them again on a host that stacks them in another order. To walk down the listeners stopped at the first of the application's own. A panic would stop a site that works.

**Test.** `TestAWebSocketNeverReachesAnotherUpgradersHandler`.

**Cost.** Such a site cannot be drained until its routes share one `Upgrader`.
