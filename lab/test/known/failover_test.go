package known

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAStrangersACKsKeepNoDeadGatewayAlive(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: 10 * time.Second})
	conns, _ := s.Split(40, "gw1")
	s.Do("kill", "gw1")
	s.forgeACKs(t)
	time.Sleep(35 * time.Second) // it is due to be dead after 17
	if s.Record("gw1").Life != fleet.Dead {
		t.Fatal("gw1 has not been declared dead")
	}
	s.ExpectResets(conns)
}

func TestAnAgentThatStopsLeavesItsWordThatClientsCanBeChallenged(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1})
	witnessed := func() bool {
		is, err := s.Store.Witnessed(t.Context(), s.Record("gw1"))
		return err == nil && is
	}
	s.Eventually("gw1 said that it can have a witness", witnessed)
	s.Signal("gw1", "agent", syscall.SIGTERM)
	s.Eventually("its agent stopped", func() bool {
		for _, p := range s.MustStatus().Node("gw1").Processes {
			if p.Role == "agent" {
				return false
			}
		}
		return true
	})
	s.Eventually("its word stands, so that no stranger's ACKs count", witnessed)
}

func TestAStrangersACKsDoNotOutrankTheOperator(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: 5 * time.Minute})
	conns, _ := s.Split(40, "gw1")
	s.Do("kill", "gw1")
	s.Check(s.Store.SetWitnessed(t.Context(), s.Record("gw1"), false)) // as if none of its clients had SACK
	s.forgeACKs(t)
	s.Eventually("its successor believed them", func() bool {
		e, _ := s.Store.Evidence(t.Context(), s.Record("gw1"))
		return len(e.Hearsay) > 0 && len(e.Present) == 0
	})
	s.MustRelay("dead", "gw1")
	s.ExpectResets(conns)
}

func TestAStrangersACKsPutADeathOffOnlyOnce(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: 10 * time.Second})
	conns, _ := s.Split(40, "gw1")
	s.Do("kill", "gw1")
	s.Check(s.Store.SetWitnessed(t.Context(), s.Record("gw1"), false)) // as if none of its clients had SACK
	s.forgeACKs(t)
	s.Eventually("its successor believed them", func() bool {
		e, _ := s.Store.Evidence(t.Context(), s.Record("gw1"))
		return len(e.Hearsay) > 0
	})
	s.AwaitDead("gw1")
	s.ExpectResets(conns)
}

// forgeACKs sends some that move on, every second until the test ends.
func (s *site) forgeACKs(t *testing.T) {
	status := s.MustStatus()
	from, to := net.IP(status.Node("client1").Addrs[0].AsSlice()), net.IP(status.VIP4.AsSlice())
	var raw net.Conn
	s.Check(s.Enter("client1", func() (err error) {
		raw, err = net.DialIP("ip:tcp", &net.IPAddr{IP: from}, &net.IPAddr{IP: to})
		return err
	}))
	t.Cleanup(func() { raw.Close() })
	var ack uint32
	s.Every(time.Second, func() {
		ack++
		for port := range layers.TCPPort(40) { // so that some are in gw1's buckets
			tcp, segment := &layers.TCP{SrcPort: 1000 + port, DstPort: 9, Seq: 1, Ack: ack, ACK: true, Window: 65535}, gopacket.NewSerializeBuffer()
			_ = tcp.SetNetworkLayerForChecksum(&layers.IPv4{SrcIP: from, DstIP: to})
			_ = tcp.SerializeTo(segment, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true})
			_, _ = raw.Write(segment.Bytes())
		}
	})
}

func TestAGatewayThatGoesWithTheStoresContentsGetsASuccessor(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: 5 * time.Minute})
	s.Do("kill", "store1")
	s.Do("freeze", "gw1")
	s.Do("restart-wiped", "store1")
	time.Sleep(successorTime)
	if n := s.Unserved(60, 3*time.Second); n > 0 {
		t.Errorf("%d of 60 new clients were not served", n)
	}
}

// The agent leaves its word that its clients can answer a challenge, and then some come that cannot.
func TestAGatewayWhoseAgentWasKilledKeepsClientsWithoutSACKThroughAOneWayCut(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: 10 * time.Second})
	s.Eventually("gw1 said that it can have a witness", func() bool {
		witnessed, err := s.Store.Witnessed(t.Context(), s.Record("gw1"))
		return err == nil && witnessed
	})
	s.Do("kill-agent", "gw1")
	s.on("client1", "sysctl -w net.ipv4.tcp_sack=0")
	conns, _ := s.Split(40, "gw1")
	s.Every(200*time.Millisecond, func() { rig.Unanswered(conns, answerTime) })
	s.on("gw1", "ip rule add priority 20 from "+s.Record("gw1").Addr.String()+" blackhole")
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if s.Record("gw1").Life != fleet.Alive {
			t.Errorf("it was given up while it served %d clients", len(conns))
			return
		}
	}
}

// gw2 boots while front1 has no daemon, so it gets no heartbeat from that one, and its packets only by way of gw1.
func TestAGatewayGetsALeaseFromAFrontThatItHasNeverHeardFrom(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2})
	s.MustRelay("drain", "gw2")
	s.Do("kill", "gw2")
	s.Do("kill-agent", "front1")
	s.Do("restart", "gw2")
	s.MustRelay("undrain", "gw2")
	conns := s.Connect(40)
	s.Relay("move", "--from", "gw1", "--to", "gw2", "--count", "20") // it may wait for front1's daemon
	if moved, _ := s.Partition(conns, "gw2"); len(moved) == 0 {
		t.Fatal("gw2 got no connection")
	}
	s.Do("kill", "front2")
	time.Sleep(failover.Lease + time.Second)
	s.ExpectEchoes(conns)
}
