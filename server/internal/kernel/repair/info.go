package repair

import "golang.org/x/sys/unix"

// Bits of tcp_info's options.
const (
	hasTimestamps   = 1
	hasSACK         = 2
	hasMicroseconds = 64
)

// info is struct tcp_info.
type info struct{ unix.TCPInfo }

func (s *socket) info() (i info) {
	s.read(tcpInfo, bytesOf(&i))
	return i
}

func (i *info) state() State { return State(i.State) }

// unanswered reports whether a timer has sent something, and the peer has yet to answer it. The answer to a window probe may have been the fence's.
func (i *info) unanswered() bool {
	return i.Retransmits > 0 || i.Probes > 0 || i.awaitsWindow() && i.Backoff > 0
}

func (i *info) awaitsWindow() bool { return i.Snd_wnd == 0 && (i.Unacked > 0 || i.Notsent_bytes > 0) }

// scales reads two bit fields that unix.TCPInfo takes for padding.
func (i *info) scales() (send, receive uint32) {
	both := uint32(bytesOf(i)[6])
	return both & 0xf, both >> 4
}

// sameInput reports whether no segment was processed between two readings.
func (i *info) sameInput(j *info) bool {
	return i.State == j.State && i.Segs_in == j.Segs_in &&
		i.Bytes_received == j.Bytes_received && i.Bytes_acked == j.Bytes_acked
}

// memory is what SO_MEMINFO reports, in bytes.
type memory struct {
	received       uint32 // in order or not, with overhead
	receiveBuffer  uint32
	sending        uint32 // handed to the device, and not yet sent by it
	sendBuffer     uint32
	_              uint32
	unacknowledged uint32 // sent or not, with overhead
	options        uint32 // keys and filters
}

func (s *socket) memory() (m memory) {
	s.read(soMemInfo, bytesOf(&m))
	return m
}

// windows is struct tcp_repair_window.
type windows struct {
	sendSeq, send, maxSend uint32
	receive, receiveStart  uint32
}

func (s *socket) windows() (w windows) {
	s.read(tcpRepairWindow, bytesOf(&w))
	return w
}

func (s *socket) setWindows(w windows) { s.write(tcpRepairWindow, bytesOf(&w)) }
