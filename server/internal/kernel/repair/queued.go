package repair

import "golang.org/x/sys/unix"

// Queued reports whether segments of fd's connection may still be on their way out
// of this host, in a qdisc or a device. The fence comes before those, so the caller
// must see this false once after fencing, or the peer could hear from two senders.
func (h *Host) Queued(fd int) bool { return (&socket{fd: fd}).memory().sending > 0 }

// ForgedQueued is [Host.Queued] for the segments that were forged for any connection, which
// are charged to the raw sockets. The caller must see this false too, once for all that it has fenced.
func (h *Host) ForgedQueued() bool {
	for _, domain := range []int{unix.AF_INET, unix.AF_INET6} {
		if raw := (&socket{fd: h.family(domain).raw}); raw.fd >= 0 && raw.memory().sending > 0 {
			return true
		}
	}
	return false
}

// A Backlog is how far a TCP socket has got with what was written to it.
type Backlog struct {
	Acknowledged uint64 // bytes, since it connected
	Window       uint32 // how many more the peer has room for
	Unsent       bool
	Queued       bool // some segments are in a qdisc or a device
}

// BacklogOf returns the zero Backlog if fd cannot be read.
func BacklogOf(fd int) Backlog {
	s := &socket{fd: fd}
	i := s.info()
	return Backlog{Acknowledged: i.Bytes_acked, Window: i.Snd_wnd, Unsent: i.Notsent_bytes > 0, Queued: s.memory().sending > 0}
}
