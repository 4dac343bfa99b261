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
	if s.isKeptIn() {
		return 0
	}
	return sinceHeard(info)
}

func sinceHeard(info *unix.TCPInfo) time.Duration {
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}

// isKeptIn reports whether the gate has dropped the socket's last segment, for want of a lease.
func (s *socket) isKeptIn() bool {
	timeout, _ := unix.GetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	return timeout&(suspendedByGate|suspendedByAgent) == suspendedByGate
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

// Unanswered returns for how long a side of a pair has been silent, if it owes TCP an answer. Otherwise it returns zero.
// So that a quiet one is asked, it has keepalives begin within the time given. It is for relay-edge.
func (c *Conn) Unanswered(within time.Duration) (silence time.Duration) {
	_ = c.do("read", func(s *socket) {
		for _, m := range s.members() {
			if m.conn != nil {
				silence = max(silence, m.unansweredFor(within))
			}
		}
	})
	return silence
}

// unansweredFor goes by the time when a keepalive was due, since TCP does not count one that its own host has dropped.
func (s *socket) unansweredFor(within time.Duration) time.Duration {
	info := s.tcpInfo()
	silence := sinceHeard(info)
	if info.State == unix.BPF_TCP_CLOSE {
		return 0
	} else if info.Retransmits > 0 || info.Probes > 1 {
		return silence
	} else if on, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE); on == 0 || info.Unacked+info.Notsent_bytes > 0 { // then it sends none
		return 0
	}
	seconds, _ := unix.GetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
	// After a keepalive TCP waits for TCP_KEEPINTVL, even if that one is answered. Setting this option times the next one afresh.
	if sooner := max(1, int(within/time.Second)); sooner <= seconds && info.Probes == 0 {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, sooner)
	}
	if due := time.Duration(seconds) * time.Second; silence > due+due/8+time.Duration(info.Rto)*time.Microsecond { // the kernel's timers may be an eighth late
		return silence
	}
	return 0
}
