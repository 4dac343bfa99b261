package repair

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"
)

// ErrMalformed marks a snapshot that no socket could have produced.
var ErrMalformed = errors.New("malformed snapshot")

const (
	maxScale            = 14 // RFC 7323
	maxWindow           = 1 << 30
	maxQueue            = 1 << 29
	maxRTT              = 2 * time.Minute
	maxCongestionWindow = 1 << 14 // bounds the work of priming
	minMSS              = 48      // Linux's floor for tcp_min_snd_mss
)

// Ends returns the connection's addresses. They are invalid if s is malformed.
func (s *Snapshot) Ends() (local, remote netip.AddrPort) {
	return s.GetLocal().addrPort(), s.GetRemote().addrPort()
}

func newEndpoint(a netip.AddrPort) *Endpoint {
	return &Endpoint{Addr: a.Addr().AsSlice(), Port: uint32(a.Port())}
}

func (e *Endpoint) addrPort() netip.AddrPort {
	addr, _ := netip.AddrFromSlice(e.GetAddr())
	return netip.AddrPortFrom(addr, uint16(e.GetPort()))
}

func (s State) movable() bool {
	_, known := State_name[int32(s)]
	return known && s != State_UNSPECIFIED
}

// writeClosed reports whether our FIN is queued, sent or acknowledged.
func (s State) writeClosed() bool {
	return s == State_FIN_WAIT1 || s == State_FIN_WAIT2 || s == State_LAST_ACK || s == State_CLOSING
}

// peerClosed reports whether the peer's FIN has arrived.
func (s State) peerClosed() bool {
	return s == State_CLOSE_WAIT || s == State_LAST_ACK || s == State_CLOSING
}

// receiveNext is the next sequence number expected. A FIN takes one.
func (s *Snapshot) receiveNext() uint32 { return s.Receive.Seq + count(s.State.peerClosed()) }

func count(b bool) uint32 {
	if b {
		return 1
	}
	return 0
}

func (s *Snapshot) validate() error {
	switch {
	case s.GetSend() == nil || s.Receive == nil || !s.Ended && (s.Negotiated == nil || s.Path == nil):
		return fmt.Errorf("%w: a part is missing", ErrMalformed)
	case !s.Local.valid() || !s.Remote.valid() || len(s.Local.Addr) != len(s.Remote.Addr):
		return fmt.Errorf("%w: impossible addresses", ErrMalformed)
	case s.Ended:
		return nil
	}
	for _, part := range []struct {
		name  string
		valid bool
	}{
		{"state", s.State.movable()},
		{"negotiated options", s.Negotiated.valid()},
		{"send state", s.Send.valid() && s.Send.fits(s.State)},
		{"receive state", s.Receive.valid()},
		{"path", s.Path.valid()},
		{"socket options", len(s.Options) <= len(socketOptions) && !slices.ContainsFunc(s.Options, (*Option).unknown)},
	} {
		if !part.valid {
			return fmt.Errorf("%w: impossible %s", ErrMalformed, part.name)
		}
	}
	return nil
}

func (e *Endpoint) valid() bool {
	addr := e.addrPort().Addr()
	return (addr.IsGlobalUnicast() || addr.IsLoopback() || addr.Is4() && addr.IsLinkLocalUnicast()) &&
		!addr.Is4In6() && e.Port > 0 && e.Port <= math.MaxUint16
}

func (n *Negotiated) valid() bool {
	return n.Mss > 0 && n.Mss <= math.MaxUint16 && n.SendScale <= maxScale && n.ReceiveScale <= maxScale
}

func (s *Sender) valid() bool {
	return len(s.Data) <= maxQueue && int(s.Flight) <= len(s.Data) &&
		s.Window <= s.MaxWindow && s.MaxWindow <= maxWindow && s.Buffer <= math.MaxInt32
}

func (s *Sender) fits(state State) bool {
	if state == State_FIN_WAIT2 {
		return s.FinSent && len(s.Data) == 0
	}
	return !s.FinSent || state.writeClosed() && int(s.Flight) == len(s.Data)
}

func (r *Receiver) valid() bool {
	return len(r.Data) <= maxQueue && r.Window <= maxWindow && r.WindowClamp <= math.MaxInt32 && r.Buffer <= math.MaxInt32 &&
		int(r.Urgent.GetOffset()) <= len(r.Data) && r.Urgent.GetValue() <= math.MaxUint8
}

func (p *Path) valid() bool {
	return micros(max(p.RttMicros, p.MinRttMicros)) <= maxRTT && p.CongestionWindow <= maxCongestionWindow &&
		p.CongestionControl != "" && p.Mtu <= math.MaxUint16
}

func micros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }
func millis(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }
