package datapath

import (
	"errors"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/repair"
)

func TestASocketIsBornWithItsWindowAndCannotBeBound(t *testing.T) {
	t.Parallel()
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	h := loneHost(t, gateAddr)
	g := h.openGate()
	must(t, g.GuardBinds(cgroup))
	must(t, h.withRepair(func(r *repair.Host) error {
		return h.withRepair(func(plain *repair.Host) error {
			if err := r.StartBirths(7400, g.NoteNursery); err != nil {
				t.Log(err) // package repair tests that this is only on a kernel that has none
				return nil
			}
			for _, addr := range []string{"127.0.0.1", "::1"} {
				for _, algorithm := range []string{"cubic", "bbr"} {
					for _, window := range []uint32{16, 40, 700} {
						if err := compareBirth(t, r, plain, busySnapshot(netip.MustParseAddr(addr), algorithm, window)); err != nil {
							return err
						}
					}
				}
			}
			return nil
		})
	}))
}

// busySnapshot has so long a round trip that no delay in a test can pass for it.
func busySnapshot(addr netip.Addr, algorithm string, window uint32) *repair.Snapshot {
	return &repair.Snapshot{
		Local: netip.AddrPortFrom(addr, 7000), Remote: netip.AddrPortFrom(addr, 50000), State: repair.Established, Clock: 1 << 20,
		Negotiated: repair.Negotiated{Mss: 1440, SendScale: 7, ReceiveScale: 7, Sack: true, Timestamps: true},
		Send:       repair.Sender{Seq: 1 << 24, Window: 1 << 20, MaxWindow: 1 << 20, WindowSeq: 1000, Buffer: 1 << 20},
		Receive:    repair.Receiver{Seq: 1000, Window: 1 << 16, WindowStart: 1000, WindowClamp: 1 << 16, Buffer: 1 << 17},
		Path:       repair.Path{RttMicros: 30e6, MinRttMicros: 30e6, CongestionWindow: window, CongestionControl: algorithm},
	}
}

func compareBirth(t *testing.T, births, plain *repair.Host, s *repair.Snapshot) error {
	restore := func(r *repair.Host) (info *unix.TCPInfo, bind, err error) {
		fd, err := r.Restore(s, 0)
		if err != nil {
			return nil, nil, err
		}
		defer unix.Close(fd)
		info, err = unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		err = errors.Join(err, disconnect(fd))
		if s.Local.Addr().Is4() {
			return info, unix.Bind(fd, &unix.SockaddrInet4{Port: 7100}), err
		}
		return info, unix.Bind(fd, &unix.SockaddrInet6{Port: 7100}), err
	}
	repaired, _, err := restore(plain)
	if err != nil {
		return err
	}
	// A busy machine may put a birth off for too long. Then it is a repair, and says nothing.
	for range 100 {
		before := births.Born()
		born, bind, err := restore(births)
		if err != nil {
			return err
		} else if births.Born() == before {
			continue
		}
		if !errors.Is(bind, unix.EPERM) {
			t.Errorf("%v: a bind: %v", s.Local, bind)
		}
		if born.Snd_cwnd != s.Path.CongestionWindow || born.Snd_cwnd != repaired.Snd_cwnd || born.Snd_ssthresh != repaired.Snd_ssthresh ||
			born.Snd_mss != repaired.Snd_mss || born.Pacing_rate < repaired.Pacing_rate*9/10 || born.Pacing_rate > repaired.Pacing_rate*11/10 {
			t.Errorf("%v, %+v:\nborn     %+v\nrepaired %+v", s.Local, s.Path, born, repaired)
		}
		return nil
	}
	t.Errorf("%v, %+v: it was never born", s.Local, s.Path)
	return nil
}
