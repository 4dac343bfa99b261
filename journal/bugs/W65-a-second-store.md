# W65: a member with no list founded a second store

**Found by:** a tester of the operator's tools.

**How it showed.** One of three members was installed afresh, with `store` listing all three, and no `member`. It founded a store of its own. Each daemon believed whichever answered first, and restored the fleet into it.
Moves hung, and in three runs of three 40 of 300 live clients were reset. That breaks P61 and P27.

**Cause.** With no list, a member takes itself for the only one. It did not read `store`.

**Fix.** A member that has no data and no list exits 2 if `store` names more than one. One that has data starts as before, so an upgrade stops no store.

**Test.** `TestAMemberWithNoListFoundsNoSecondStore` fails without it.

**Cost.** A lone member that `store` names by two addresses must list itself. The daemons still take it on trust that all of `store` is one cluster, so two lists that disagree would do the same.
