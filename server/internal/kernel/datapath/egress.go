package datapath

import (
	"encoding/binary"
	"net"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The gate lets a leg's SYN out only with MarkDial. MarkSearch is for a segment that may leave only if its tuple is unused.
// With MarkRehearsal, none leaves.
const (
	MarkDial      = 0x524c1005
	MarkSearch    = 0x524c1006
	MarkRehearsal = 0x524c1012
)

// setEgress fills both places, with the same prefix if there is only one.
func (s *settings) setEgress(l steering.Layout) {
	if len(l.Egress) == 0 {
		return
	}
	halves := func(b []byte) [2]uint64 {
		return [2]uint64{binary.NativeEndian.Uint64(b), binary.NativeEndian.Uint64(b[8:])}
	}
	for i := range s.Egress {
		e, prefix := &s.Egress[i], l.Egress[i%len(l.Egress)]
		first, c := prefix.Addr().As16(), l.Column(prefix)
		e.First, e.Mask = halves(first[:]), halves(net.CIDRMask(128-prefix.Addr().BitLen()+prefix.Bits(), 128))
		e.Column = (1<<c.PortBits-1)<<32 | (1<<c.AddrBits - 1)
	}
}
