package sockdiag

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Peers returns the other end of each established connection that has port at either end. The kernel leaves out the rest.
func (c *Conn) Peers(port uint16) (peers []netip.Addr, _ error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		from, to := newRequest(family), newRequest(family)
		binary.BigEndian.PutUint16(from.ID.LocalPort[:], port)
		binary.BigEndian.PutUint16(to.ID.RemotePort[:], port)
		for _, req := range []request{from, to} {
			req.States = 1 << unix.BPF_TCP_ESTABLISHED
			err := c.exchange(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, req, func(r reply) { peers = append(peers, r.Remote.Addr().Unmap()) })
			if err != nil {
				return nil, fmt.Errorf("listing sockets: %w", err)
			}
		}
	}
	slices.SortFunc(peers, netip.Addr.Compare)
	return slices.Compact(peers), nil
}
