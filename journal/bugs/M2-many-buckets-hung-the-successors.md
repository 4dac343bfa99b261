# M2: a share of a million buckets hung its successors

**Found by:** a tester of the limits.

**How it showed.** Three gateways shared 2^20 buckets, and one lost its power. Both survivors' agents stopped answering, and a third of new clients went unserved for 57 to 69 s.

**Cause.** The ledger kept its buckets in a sorted list, and made a place in it for each inherited one. A share lies between the successor's own buckets, so each of 175,000 moved half of the list.

**Fix.** A bucket is found by its number in a map. New ones are merged into the sorted list together, when somebody next goes through it. The order is the same as before, so the simulation's schedules are too.
Four more searches were quadratic, and are gone: a new agent's, through the buckets of a cession; the one through the buckets that are owed; the one through those pending at a death; and the expiry of ended connections, which went through a bucket's whole list for each few.
A bucket with over 128 flows now has an index, since a list or a cession looked for each flow among all the others.

**Tests.** `TestMeetingABucketMovesNoOther` and `TestBucketsComeInOrderHoweverTheyWereMet`. `BenchmarkInheritingAShareOfAMillionBuckets` takes 0.6 s for the gateway's own buckets and the share. On the tester's fleet, new clients went unserved for 6 s.

**Cost.** A map entry for each bucket, and one for each flow of a crowded bucket.

**Left.** Each tick still goes through every quiet bucket, which took a fifth of a core with 175,000. One step still takes a whole share, and the removal of one flow still goes through its bucket.
