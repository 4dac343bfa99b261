package repair

import (
	"fmt"
	"math"
	"net/netip"

	"google.golang.org/protobuf/proto"
)

//go:generate protoc --go_out=paths=source_relative:. snapshot_upgrade.proto

// Nested returns s as a fleet below version 4 of the wire protocol has it.
func (s *Snapshot) Nested() []byte {
	n, send, receive, path := s.Negotiated, s.Send, s.Receive, s.Path
	end := func(a netip.AddrPort) *NestedEndpoint {
		return &NestedEndpoint{Addr: a.Addr().AsSlice(), Port: uint32(a.Port())}
	}
	m := &NestedSnapshot{
		Local: end(s.Local), Remote: end(s.Remote), State: uint32(s.State), Clock: s.Clock, Ended: s.Ended, TimeWait: s.TimeWait,
		Negotiated: &NestedNegotiated{Mss: n.Mss, SendScale: n.SendScale, ReceiveScale: n.ReceiveScale, Sack: n.Sack, Timestamps: n.Timestamps},
		Send: &NestedSender{
			Seq: send.Seq, Data: send.Data, Flight: send.Flight, FinSent: send.FinSent, Overdue: send.Overdue,
			Window: send.Window, MaxWindow: send.MaxWindow, WindowSeq: send.WindowSeq, Buffer: send.Buffer,
		},
		Receive: &NestedReceiver{
			Seq: receive.Seq, Data: receive.Data, AckOwed: receive.AckOwed,
			Window: receive.Window, WindowStart: receive.WindowStart, WindowClamp: receive.WindowClamp, Buffer: receive.Buffer,
		},
		Path: &NestedPath{
			RttMicros: path.RttMicros, MinRttMicros: path.MinRttMicros, CongestionWindow: path.CongestionWindow,
			CongestionControl: path.CongestionControl, Mtu: path.Mtu, PastSlowStart: path.PastSlowStart, Bandwidth: path.Bandwidth,
		},
	}
	if u := receive.Urgent; u != nil {
		m.Receive.Urgent = &NestedUrgent{Offset: u.Offset, Value: u.Value}
	}
	for _, o := range s.Options {
		m.Options = append(m.Options, &NestedOption{Level: int32(o.Level), Name: int32(o.Name), Value: o.Value})
	}
	data, _ := proto.Marshal(m) // an algorithm's name that is not UTF-8 leaves what no target will restore
	return data
}

// DecodeNested undoes [Snapshot.Nested].
func (s *Snapshot) DecodeNested(data []byte) error {
	m := &NestedSnapshot{}
	if err := proto.Unmarshal(data, m); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if m.Send == nil || m.Receive == nil || m.State > math.MaxUint8 || max(m.Local.GetPort(), m.Remote.GetPort()) > math.MaxUint16 {
		return fmt.Errorf("%w: a part is missing, or out of range", ErrMalformed)
	}
	n, send, receive, path := m.Negotiated, m.Send, m.Receive, m.Path
	end := func(e *NestedEndpoint) netip.AddrPort {
		addr, _ := netip.AddrFromSlice(e.GetAddr())
		return netip.AddrPortFrom(addr, uint16(e.GetPort()))
	}
	*s = Snapshot{
		Local: end(m.Local), Remote: end(m.Remote), State: State(m.State), Clock: m.Clock, Ended: m.Ended, TimeWait: m.TimeWait,
		Negotiated: Negotiated{Mss: n.GetMss(), SendScale: n.GetSendScale(), ReceiveScale: n.GetReceiveScale(), Sack: n.GetSack(), Timestamps: n.GetTimestamps()},
		Send: Sender{
			Seq: send.Seq, Data: send.Data, Flight: send.Flight, FinSent: send.FinSent, Overdue: send.Overdue,
			Window: send.Window, MaxWindow: send.MaxWindow, WindowSeq: send.WindowSeq, Buffer: send.Buffer,
		},
		Receive: Receiver{
			Seq: receive.Seq, Data: receive.Data, AckOwed: receive.AckOwed,
			Window: receive.Window, WindowStart: receive.WindowStart, WindowClamp: receive.WindowClamp, Buffer: receive.Buffer,
		},
		Path: Path{
			RttMicros: path.GetRttMicros(), MinRttMicros: path.GetMinRttMicros(), CongestionWindow: path.GetCongestionWindow(),
			CongestionControl: path.GetCongestionControl(), Mtu: path.GetMtu(), PastSlowStart: path.GetPastSlowStart(), Bandwidth: path.GetBandwidth(),
		},
	}
	if u := receive.Urgent; u != nil {
		s.Receive.Urgent = &Urgent{Offset: u.Offset, Value: u.Value}
	}
	for _, o := range m.Options {
		if uint32(o.Level|o.Name) > math.MaxUint8 {
			return fmt.Errorf("%w: impossible socket options", ErrMalformed)
		}
		s.Options = append(s.Options, Option{Level: uint8(o.Level), Name: uint8(o.Name), Value: o.Value})
	}
	return nil
}
