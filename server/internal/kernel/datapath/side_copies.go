package datapath

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// CopyTo has each of holders get b's copies too, for as long as b is quiet at that epoch.
func (g *Gate) CopyTo(b steering.Bucket, epoch steering.Epoch, holders []netip.Addr) error {
	value := [1 + steering.MaxCopies]uint32{uint32(epoch)}
	for i, h := range holders[:min(len(holders), steering.MaxCopies)] {
		value[1+i] = binary.BigEndian.Uint32(h.AsSlice())
	}
	if err := putInTrie(g.objects.Holders, keyOf(b), value); err != nil {
		return fmt.Errorf("copy the packets of bucket %d to its holders: %w", b, err)
	}
	return nil
}
