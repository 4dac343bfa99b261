package datapath

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func TestAProgramThatTakesFirstPlaceLetsNothingPastTheFence(t *testing.T) {
	needTCX(t)
	t.Parallel()
	f := newFleet(t)
	_, server := f.connectSilently(t)
	f.gateway.addStranger()
	f.gateway.Do(f.gate.CheckFence)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Frozen})
	routeAll(f.gate, inHandoff)
	_, err := server.Write([]byte{1})
	must(t, err)
	await(t, "the byte to be fenced", func() bool { return counters(t, f.gate)["fenced"] > 0 })
}

// Its agent must look for those connections, or their buckets would move without them.
func TestAGateThatWasOvertakenSaysThatItMayHaveMissedHandshakes(t *testing.T) {
	needTCX(t)
	t.Parallel()
	h := loneHost(t, gateAddr)
	g := h.openGate()
	missed := func() bool {
		h.Do(g.CheckFence)
		return g.Handshakes(func(steering.Flow, bool, time.Duration) {})
	}
	before := missed()
	h.addStranger()
	if after, again := missed(), missed(); before || !after || again {
		t.Errorf("it said %v before, %v after, and then %v", before, after, again)
	}
}

// Otherwise every handoff would wait for RTNL.
func TestATrialReachesAGateThatIsFirstAndGoesNoFurther(t *testing.T) {
	t.Parallel()
	h := loneHost(t, gateAddr)
	g := h.openGate()
	h.Do(func() error {
		const everything = unix.ETH_P_ALL << 8 // in network order
		capture, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, everything)
		must(t, err)
		defer unix.Close(capture)
		if !g.trial.arrives() {
			t.Error("it did not arrive")
		}
		for packet := make([]byte, 20); ; {
			if _, err := unix.Read(capture, packet); err != nil {
				return nil //nolint:nilerr // that was all
			} else if [4]byte(packet[16:]) == trialGroup {
				t.Error("it left the host")
			}
		}
	})
	h.Run("nft", "add table inet strict; add chain inet strict out { type filter hook output priority 0; policy drop; }")
	h.Do(g.CheckFence)
}

func TestAGateThatIsOffItsLinkCannotFence(t *testing.T) {
	t.Parallel()
	h := loneHost(t, gateAddr)
	g := h.openGate()
	if hasTCX() {
		must(t, detachTCX(g.dir+"/egress"))
	} else {
		h.Run("tc", "qdisc", "del", "dev", "eth0", "clsact")
	}
	if h.Enter(g.CheckFence) == nil {
		t.Error("it says that it can")
	}
}

// Its worker may put off its end until the route lets another socket send.
func TestASocketThatIsBeingDestroyedIsFencedWhateverItsRoute(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	c, _ := f.connectSilently(t)
	f.gateway.Do(func() error {
		table, err := sockdiag.Open()
		must(t, err)
		defer table.Close()
		victim, err := table.Pick(flow4.Service, flow4.Client)
		must(t, err)
		must(t, f.gate.NoteDestroyed(victim.Cookie))
		return victim.Destroy()
	})
	await(t, "its reset to be fenced", func() bool { return counters(t, f.gate)["fenced"] > 0 })
	if state := tcpState(t, c); state != unix.BPF_TCP_ESTABLISHED {
		t.Errorf("its client is in state %d", state)
	}
}
