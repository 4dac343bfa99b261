// Package handoff is the protocol by which gateways move connections, as a
// state machine with no I/O and no clock. A [Node] is one gateway's side of
// it: [Node.Step] takes an [Event] and returns the [Action]s to perform, in
// order. The process may die between any two actions; [Recover] carries on
// from what the gate, the kernel and the workers still hold.
//
// One handoff moves some buckets, all or none:
//
//	source                                   target
//	   │ ── Offer ───────────────────────────> │ reserves room, or refuses
//	   │ <──────────────────────────── Admit ──│
//	   │ workers yield; the gate holds,        │
//	   │ then fences; sockets are dumped       │
//	   │ ── Prepare ─────────────────────────> │ the gate holds and fences;
//	   │ <───────────────────────────── Vote ──│ workers adopt dormant sockets
//	   │ COMMIT: one write to the gate         │
//	   │ ── Decision ────────────────────────> │ activates; stores its claim
//	   │ <────────────────────────────── Ack ──│
//	   │ <────────────────────────── Receipt ──│ applications have taken them up
//
// Only the source decides. Before the commit it may abort alone, and after it
// never. A target that has voted never guesses: it sends Query until it hears,
// and a source that has no record of a handoff did not commit it. A commit that
// is not acknowledged is also stored, where a target that is cut off finds it,
// even once the source has been drained and is gone (source_owed.go).
//
// What moves is a group: a client, and any legs that were dialled for it to
// backends (group.go). It is one loan, so it moves or stays as a whole.
//
// Connections that cannot move with their bucket are stragglers. They stay
// live on the source, which is then their holder, and the bucket's owner
// forwards their packets. A follow-up is a handoff of the same shape that
// brings them to the owner, or reports that they have ended.
//
// When an owner is unheard or dead, a successor inherits its buckets (failover_inherit.go),
// and resets nobody until every holder has listed what it has (failover_quiet.go). An
// owner that was only unheard is one of those: it cedes the buckets, so that all
// its connections are stragglers (failover_cede.go), and is then handed them back (failover_giveback.go).
//
// The source then asks what became of the connections, until their trial is over (receipts.go).
//
// Messages may be lost, repeated, reordered or late. The target names each
// handoff afresh when it admits it, so an old message never matches a new one.
package handoff
