package sockdiag

import "net/netip"

// Held returns the SO_COOKIE of a connection's socket, or zero unless some process has a descriptor for it.
func (c *Conn) Held(local, remote netip.AddrPort) (cookie uint64, err error) {
	found, err := c.find(c.requestFor(local, remote))
	if err != nil || found.State == None || found.inode == 0 {
		return 0, err
	}
	return uint64(found.cookie[1])<<32 | uint64(found.cookie[0]), nil
}
