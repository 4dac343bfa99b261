package datapath

// HasSuspended reports whether a socket's user timeout is suspended for a lapsed lease. See bpf/timers/timeouts.h.
func (g *Gate) HasSuspended(fd int) bool {
	var wait struct {
		_, _         uint64
		Suspended, _ uint32
	}
	return g.objects.LeaseWaits.Lookup(int32(fd), &wait) == nil && wait.Suspended != 0
}
