# V55: on Windows, two logs could share a directory

**Found by:** a review of the limits that the documents admitted.

**How it showed.** By reading: as in [L31](L31-two-logs-in-one-directory.md), each would overwrite the other's messages.

**Cause.** Only Unix had the lock.

**Fix.** Windows takes it with `LockFileEx`. A system with neither no longer builds the package.

**Test.** `TestADirectoryHasOneLockOnEverySystem`. Its checks passed under Wine 8, which then could not remove the temporary folder. It has not been run on Windows itself.

**Cost.** None.
