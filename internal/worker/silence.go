//go:build linux

package worker

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leastIgnored is how many retransmissions or probes a peer must have left unanswered. Those of a shut window come two minutes apart.
	leastIgnored = 3
	// These bits of a user timeout say who has suspended it. The agent's may come with the gate's. See repair/patience.go.
	suspendedByGate, suspendedByAgent = 1 << 29, 1 << 30
)

// Silences returns for how long a pair's client, and its backend, have answered nothing though TCP keeps asking.
// It is for relay-edge. A gate with no lease lets nothing out, so until it has done that again no peer counts as silent.
func (c *Conn) Silences() (client, backend time.Duration) {
	_ = c.do("read", func(s *socket) {
		for _, m := range s.members() {
			if m == s {
				client = m.silence()
			} else if m.conn != nil {
				backend = m.silence()
			}
		}
	})
	return client, backend
}

func (s *socket) silence() time.Duration {
	info := s.tcpInfo()
	if max(info.Retransmits, info.Probes) < leastIgnored {
		return 0
	}
	if timeout, _ := unix.GetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); timeout&(suspendedByGate|suspendedByAgent) == suspendedByGate {
		return 0
	}
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}

// SinceDelivery returns how long ago the kernel last delivered bytes to either side of a pair, if it has since their move.
// It is for relay-edge.
func (c *Conn) SinceDelivery() time.Duration {
	since := forever
	_ = c.do("write", func(s *socket) {
		for _, m := range s.members() {
			if m.conn == nil {
				continue
			}
			// A restored socket's times begin again, and a retransmission renews the first of these.
			if info := m.tcpInfo(); info.Bytes_sent > info.Bytes_retrans {
				since = min(since, time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond)
			}
		}
	})
	return since
}
