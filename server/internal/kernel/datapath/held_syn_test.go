package datapath

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// dialIntoHold dials while the gate is a target that has voted, and has not heard the decision.
// It calls meanwhile once that many SYNs are held.
func (f *fleet) dialIntoHold(t *testing.T, syns uint64, meanwhile func()) *net.TCPConn {
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Dormant})
	routeAll(f.gate, inHandoff)
	var fd int
	f.client.Do(func() (err error) {
		fd, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	})
	file := os.NewFile(uintptr(fd), "client")
	defer file.Close()
	must(t, unix.Bind(fd, &unix.SockaddrInet4{Addr: client4.As4(), Port: int(flow4.Client.Port())}))
	if err := unix.Connect(fd, &unix.SockaddrInet4{Addr: vip4.As4(), Port: int(flow4.Service.Port())}); !errors.Is(err, unix.EINPROGRESS) {
		t.Fatalf("connect: %v", err)
	}
	await(t, "held SYNs", func() bool { return counters(t, f.gate)["held"] >= syns })
	meanwhile()
	await(t, "a connection", func() bool { _, err := unix.Getpeername(fd); return err == nil })
	c, err := net.FileConn(file)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	must(t, c.SetDeadline(time.Now().Add(patience)))
	return c.(*net.TCPConn)
}

func TestAHeldSYNIsNotAnsweredOnceItsClientHasConnectedToASuccessor(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	f.peerHost.serveEcho(flow4.Service)
	c := f.dialIntoHold(t, 1, func() {
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: inHandoff.Epoch + 1})
		f.front.Steer(layout.Bucket(flow4), peerAddr, inHandoff.Epoch+1)
	})
	echo(t, c, 100, func() {})

	f.gate.SetPhase(slot, steering.Active)
	for deadline := time.Now().Add(patience / 2); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if counters(t, f.gate)["sent"] > 0 {
			t.Errorf("a second gateway sent a SYN-ACK for the connection")
			break
		}
		if c := counters(t, f.gate); c["drop_old_syn"] == c["held"] {
			break // none is left to answer
		}
	}
	echo(t, c, 100, func() {})
}

// The client repeats its SYN after a second, so the first has been held for that long.
func TestAClientDoesNotTakeAHoldForItsRoundTrip(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c := f.dialIntoHold(t, 2, func() { f.gate.SetPhase(slot, steering.Active) })

	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		must(t, err)
		if rtt := time.Duration(info.Rtt) * time.Microsecond; rtt > 900*time.Millisecond {
			t.Errorf("its round trip is %v, so a lost segment would cost it %v", rtt, time.Duration(info.Rto)*time.Microsecond)
		}
	}))
}

// holdSYN returns once the gate has diverted a SYN that no client will repeat, and then a numbered segment.
func (f *fleet) holdSYN(t *testing.T) {
	send := f.sendRaw(t)
	send(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
	send(numbered(1, 4))
	f.awaitHeld(t, 2)
}

func TestASYNAgesWhileTheAgentIsStopped(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	func() {
		f.gate.hold.mu.Lock() // so that nothing is collected
		defer f.gate.hold.mu.Unlock()
		f.holdSYN(t)
		time.Sleep(time.Second)
	}()
	f.gate.SetPhase(slot, steering.Aborted)
	await(t, "the other segment", func() bool { return counters(t, f.gate)["delivered"] >= 2 })
	if c := counters(t, f.gate); c["drop_old_syn"] != 1 || c["delivered"] != 2 {
		t.Errorf("counters %v", c)
	}
}

func TestASYNOutlivesAShortHold(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	began := time.Now()
	f.holdSYN(t)
	time.Sleep(200 * time.Millisecond)
	f.gate.SetPhase(slot, steering.Aborted)
	await(t, "both", func() bool { c := counters(t, f.gate); return c["delivered"]+c["drop_old_syn"] == 3 })
	if c, took := counters(t, f.gate), time.Since(began); c["drop_old_syn"] != 0 && took < 700*time.Millisecond {
		t.Errorf("after %v: %v", took, c)
	}
}

// A firewall between two gateways would drop it for its bad checksum.
func TestAHeldSYNsTimeDoesNotLeaveTheHost(t *testing.T) {
	const checksum = ethernetSize + 20 + 6
	g := detachedGate(t)
	routeAll(g, inHandoff)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		syn := arriving(fromFront.around(segment(flow.Client, flow.Service, layers.TCP{SYN: true}, nil)))
		await(t, "a hold that the SYN outlives", func() bool {
			g.SetRecord(slot, steering.Record{Phase: steering.Frozen, Peer: steering.Peer{Addr: otherPeer}})
			_, held, err := run(g.objects.GateIngress, syn)
			must(t, err)
			g.SetPhase(slot, steering.Committed)
			got, out, err := run(g.objects.GateIngress, held)
			must(t, err)
			if got == redirect && (binary.BigEndian.Uint16(held[checksum:]) == 0 || binary.BigEndian.Uint16(out[checksum:]) != 0) {
				t.Errorf("it was held as %x, and forwarded as %x", held, out)
			}
			return got == redirect
		})
	})
}
