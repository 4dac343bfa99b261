# H17: the fronts' daemons exited after 8,192 removals

**Found by:** the review of 10ca791.

**How it showed.** Each exited at every start, since its map of refused leases was full.

**Cause.** Every removed address stayed in the store's list, and in that map.

**Fix.** The store lists the latest 2,048. An older one leaves a key that no daemon watches, which still bars that incarnation from joining.
A front forgets the unlisted once its map is half full, and takes no more of an old store's list than fits.

**Test.** `TestAFleetOutlivesThousandsOfRemovals`.

**Cost.** A host that stays frozen through thousands of later removals could get a lease again, until its agent reaches the store.

**Review, by running.** After 8,200 removals, the front's daemon was restarted and the store wiped, twice. The front served, and a drain moved its connections.
