package repair

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func sampleSnapshot() *Snapshot {
	return &Snapshot{
		Local:      netip.AddrPortFrom(ipv4.vip, servicePort),
		Remote:     netip.AddrPortFrom(ipv4.client, 4000),
		State:      Established,
		Negotiated: Negotiated{Mss: 1460, SendScale: 7, ReceiveScale: 7, Sack: true, Timestamps: true},
		Send:       Sender{Seq: 1<<32 - 3, Data: []byte("sent, unsent"), Flight: 5, Overdue: true, Window: 9000, MaxWindow: 9000, Buffer: 1 << 17},
		Receive: Receiver{
			Seq: 2, Data: []byte("unread"), Urgent: &Urgent{Offset: 2, Value: '!'}, AckOwed: true,
			Window: 9000, WindowStart: 2, WindowClamp: 1 << 16, Buffer: 1 << 17,
		},
		Path:    Path{RttMicros: 50_000, MinRttMicros: 40_000, CongestionWindow: 20, CongestionControl: "cubic", Mtu: 1400},
		Options: []Option{{Level: unix.SOL_TCP, Name: unix.TCP_NODELAY, Value: []byte{1, 0, 0, 0}}},
	}
}

func TestMalformedSnapshots(t *testing.T) {
	if err := sampleSnapshot().validate(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*Snapshot){
		"empty":                 func(s *Snapshot) { *s = Snapshot{} },
		"no path":               func(s *Snapshot) { s.Path = Path{} },
		"no address":            func(s *Snapshot) { s.Local = netip.AddrPort{} },
		"mixed families":        func(s *Snapshot) { s.Remote = netip.AddrPortFrom(ipv6.client, 4000) },
		"multicast peer":        func(s *Snapshot) { s.Remote = netip.MustParseAddrPort("224.0.0.1:4000") },
		"no port":               func(s *Snapshot) { s.Local = netip.AddrPortFrom(ipv4.vip, 0) },
		"listening":             func(s *Snapshot) { s.State = unix.BPF_TCP_LISTEN },
		"no MSS":                func(s *Snapshot) { s.Negotiated.Mss = 0 },
		"scale too large":       func(s *Snapshot) { s.Negotiated.SendScale = 15 },
		"flight beyond data":    func(s *Snapshot) { s.Send.Flight = 13 },
		"FIN while established": func(s *Snapshot) { s.Send.Flight, s.Send.FinSent = 12, true },
		"FIN before data":       func(s *Snapshot) { s.State, s.Send.FinSent = FinWait1, true },
		"data in FIN_WAIT2":     func(s *Snapshot) { s.State, s.Send.Flight, s.Send.FinSent = FinWait2, 12, true },
		"urgent beyond data":    func(s *Snapshot) { s.Receive.Urgent.Offset = 7 },
		"huge window":           func(s *Snapshot) { s.Path.CongestionWindow = 1 << 30 },
		"unlisted option":       func(s *Snapshot) { s.Options[0].Name = unix.TCP_REPAIR },
		"short option":          func(s *Snapshot) { s.Options[0].Value = nil },
	} {
		s := sampleSnapshot()
		spoil(s)
		var h Host
		if _, err := h.Restore(s, 0); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: Restore gave %v", name, err)
		}
		if err := h.Activate(-1, s); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: Activate gave %v", name, err)
		}
	}
}

// Whatever the bytes, Restore fails cleanly or makes the socket that they describe.
func FuzzRestore(f *testing.F) {
	for state := range stateNames {
		s := sampleSnapshot()
		if s.State = State(state); s.State == FinWait2 {
			s.Send.Data, s.Send.Flight, s.Send.FinSent = nil, 0, true
		}
		if s.State.movable() {
			f.Add(s.Append(nil))
		}
	}
	fleet := newFleet(f, ipv4)
	fleet.fence(fleet.target)
	f.Fuzz(func(t *testing.T, wire []byte) {
		var s Snapshot
		if s.Decode(wire) != nil {
			return
		}
		if err := fleet.target.Enter(func() error { return checkRestore(fleet.target.Host, &s) }); err != nil {
			t.Fatal(err)
		}
	})
}

func checkRestore(h *Host, s *Snapshot) error {
	fd, _ := h.Restore(s, 0)
	if fd < 0 {
		return nil
	}
	defer unix.Close(fd)
	got, err := h.Dump(fd, DumpOptions{Insist: true})
	if errors.Is(err, errBehindUrgent) {
		return Discard(fd)
	} else if err != nil {
		return err
	}
	queues := func(s *Snapshot) any {
		return [...]any{s.State, s.Send.Seq, digest(s.Send.Data), s.Receive.Seq, digest(s.Receive.Data)}
	}
	if queues(got) != queues(s) {
		return fmt.Errorf("restored %v, want %v", got, s)
	}
	_ = h.Activate(fd, s) // the kernel may refuse an option's value
	return Discard(fd)
}
