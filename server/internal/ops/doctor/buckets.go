package doctor

import "fmt"

// FullBucket is the most connections that a bucket should have. They are all frozen together when it moves.
const FullBucket = 500

// checkBuckets goes by the whole fleet, since a hash spreads connections evenly over the buckets, whoever has those.
func (e *exam) checkBuckets() Finding {
	var connections, heard uint64
	for _, r := range e.replies {
		connections, heard = connections+uint64(r.gateway.GetConnections()), heard+uint64(r.gateway.GetBuckets())
	}
	buckets := uint64(e.layout.Buckets)
	if heard < buckets && 2*heard > buckets { // the silent gateways' are as full. Among a few, stragglers would count for too much
		connections = connections * buckets / heard
	}
	if connections > FullBucket*buckets {
		return warn(fmt.Sprintf("the fleet has outgrown its %d buckets: each has about %d connections, so a move freezes them for long", buckets, connections/buckets),
			fmt.Sprintf("a bucket cannot be split, so add no more clients here, and make a new fleet with 'relay init --connections %d' or more", 2*connections))
	}
	return ok("%d buckets hold about %d connections, and have room for %d", buckets, connections, FullBucket*buckets)
}
