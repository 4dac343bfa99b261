package lab

import (
	"fmt"
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab/fabric"
)

func (o Options) egress() []netip.Prefix {
	switch {
	case o.SpareAddress:
		return fabric.Spare
	case o.Egress:
		return []netip.Prefix{fabric.Egress4, fabric.Egress6}
	}
	return nil
}

// fitting lowers a number of buckets as "relay init" would.
func (o Options) fitting(buckets int) int {
	return int(steering.Layout{Buckets: uint32(buckets), Egress: o.egress()}.FittingBuckets())
}

func (o Options) egressArgs() (args []string) {
	for _, prefix := range o.egress() {
		args = append(args, "--egress", prefix.String())
	}
	return args
}

// backends are allowed in every lab, since a fleet can gain egress addresses later.
func (l *Lab) backends() string {
	addrs := l.backbone.port.Addrs()
	return fmt.Sprintf("%v,%v", addrs[0], addrs[1])
}
