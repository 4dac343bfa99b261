# H18: sockets that were removed

**How it showed.** A second `relay store` failed on its port, but had first deleted the running one's sockets. That one stayed up, and answered nobody new.

**Cause.** The directory was emptied unchecked, and nothing ever looked at the sockets again.

**Fix.** A member locks its directory, and a second is refused. It looks for its sockets each second, and restarts within the process if one is gone.

**Test.** `TestAStoreKeepsItsSockets` fails without the fix.

**Cost.** That restart is vetted like any other, so it waits if another member is down.
