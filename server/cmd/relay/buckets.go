package main

import (
	"fmt"
	"math/bits"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/doctor"
)

// A bucket moves whole, and cannot be split. So their number, which is for good, must suit the fleet's largest size.
const (
	maxBuckets     = 1 << 20
	maxConnections = maxBuckets * doctor.FullBucket

	usualConnections = 60_000 // on a gateway
	perBucket        = 32
	// leastPerGateway lets gateways' loads be evened out.
	leastPerGateway = 256
)

// bucketsFor is for a fleet that has said only how many gateways it will have.
func bucketsFor(gateways int) uint32 {
	return powerOfTwoBuckets(max(gateways, 2) << bits.Len(usualConnections/perBucket))
}

func bucketsForConnections(connections uint32, gateways int) uint32 {
	return powerOfTwoBuckets(max(int(connections+perBucket-1)/perBucket, leastPerGateway*max(gateways, 2)))
}

// checkEgressFills refuses buckets that were chosen for more connections than the egress addresses have tuples for.
// Such a fleet would hold far fewer pairs than one with fewer buckets, for good.
func checkEgressFills(layout steering.Layout) error {
	for _, prefix := range layout.Egress {
		if ample := layout.AmpleBits(prefix.Addr()); prefix.Bits() > ample {
			return fmt.Errorf("%v is too few egress addresses for the %d buckets that --connections needs: give a /%d, or leave --connections out",
				prefix, layout.Buckets, ample)
		}
	}
	return nil
}

func powerOfTwoBuckets(atLeast int) uint32 { return 1 << bits.Len(uint(min(atLeast, maxBuckets)-1)) }

func registerConnections(cmd *cobra.Command, connections *uint32) {
	cmd.Flags().Func("connections", "the largest `number` of connections that the whole fleet will ever hold, from which the buckets are chosen", func(text string) error {
		n, err := strconv.ParseUint(text, 10, 32)
		if err != nil || n == 0 || n > maxConnections {
			return fmt.Errorf("a fleet holds from 1 to %d connections", maxConnections)
		}
		*connections = uint32(n)
		return nil
	})
}
