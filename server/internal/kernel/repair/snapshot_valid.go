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

func (s *Snapshot) validate() error {
	switch {
	case !validEnd(s.Local) || !validEnd(s.Remote) || s.Local.Addr().Is4() != s.Remote.Addr().Is4():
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
		{"socket options", len(s.Options) <= len(socketOptions) && !slices.ContainsFunc(s.Options, Option.unknown)},
	} {
		if !part.valid {
			return fmt.Errorf("%w: impossible %s", ErrMalformed, part.name)
		}
	}
	return nil
}

func validEnd(e netip.AddrPort) bool {
	addr := e.Addr()
	return (addr.IsGlobalUnicast() || addr.IsLoopback() || addr.Is4() && addr.IsLinkLocalUnicast()) &&
		!addr.Is4In6() && e.Port() > 0
}

func (n *Negotiated) valid() bool {
	return n.Mss > 0 && n.Mss <= math.MaxUint16 && n.SendScale <= maxScale && n.ReceiveScale <= maxScale
}

func (s *Sender) valid() bool {
	return len(s.Data) <= maxQueue && int(s.Flight) <= len(s.Data) &&
		s.Window <= s.MaxWindow && s.MaxWindow <= maxWindow && s.Buffer <= math.MaxInt32
}

func (s *Sender) fits(state State) bool {
	if state == FinWait2 {
		return s.FinSent && len(s.Data) == 0
	}
	return !s.FinSent || state.writeClosed() && int(s.Flight) == len(s.Data)
}

func (r *Receiver) valid() bool {
	return len(r.Data) <= maxQueue && r.Window <= maxWindow && r.WindowClamp <= math.MaxInt32 && r.Buffer <= math.MaxInt32 &&
		(r.Urgent == nil || int(r.Urgent.Offset) <= len(r.Data) && r.Urgent.Value <= math.MaxUint8)
}

func (p *Path) valid() bool {
	return micros(max(p.RttMicros, p.MinRttMicros)) <= maxRTT && p.CongestionWindow <= maxCongestionWindow &&
		p.CongestionControl != "" && p.Mtu <= math.MaxUint16
}
