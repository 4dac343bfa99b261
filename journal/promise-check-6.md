# The sixth repeat of the promise check

Someone who wrote none of Relay held e33ec54 to [the list of promises](../docs/reference/promise-list.md).
The audit's first run found a fault [in the audit itself](U4-the-audit-starved-itself.md), and one in Relay: [W18b](W18-a-move-that-moved-nothing.md).
