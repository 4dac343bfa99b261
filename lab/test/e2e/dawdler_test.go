package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// Longer than a drain with --evict waits for a TCP handshake, and than it waits for TLS.
const pastTCPGrace, pastTLSGrace = 12 * time.Second, 17 * time.Second

// stallHandshakes connects n clients whose handshakes stay unfinished until finish, which checks an echo on each.
func (f fleet) stallHandshakes(n int) (finish func()) {
	f.run("client1", dropFinalAcks, "nft", "-f", "-")
	echo := f.dialMany(n)
	return func() {
		f.run("client1", "", "nft", "delete", "table", "inet", "stall")
		echo()
	}
}

func TestASlowHandshakeSurvivesAMoveIfNoDrainIsWaiting(t *testing.T) {
	f := startOnOne(t)
	finish := f.stallHandshakes(10)
	f.MustRelay("drain", "gw1")
	f.MustRelay("undrain", "gw1")
	time.Sleep(pastTCPGrace)
	finish()
}

func TestACutInADrainCostsNoHandshake(t *testing.T) {
	f := startOnOne(t)
	finish := f.stallHandshakes(10)
	drain := f.RelayCommand("drain", "gw1")
	check(t, drain.Start())
	eventually(t, "the buckets left", func() bool { g := f.gateway("gw1"); return g.Buckets+g.Handoffs == 0 })
	f.MustRelay("lab", "fault", "cut", "gw1", "gw2")
	time.Sleep(pastTCPGrace)
	f.MustRelay("lab", "fault", "heal", "gw1", "gw2")
	finish()
	check(t, drain.Wait())
}

// rawSource returns a way to send a SYN from client1 to the echo service, which hears no more.
func (f fleet) rawSource() (sendSYN func(port uint16)) {
	f.run("client1", ignoreSynAcks, "nft", "-f", "-")
	addrs := f.MustStatus().Node("client1").Addrs
	from, to := addrs[slices.IndexFunc(addrs, netip.Addr.Is4)], crowd.EchoAddrs(f.Fleet)[0]
	var conn net.Conn
	check(f.t, f.Enter("client1", func() (err error) {
		conn, err = net.DialIP("ip4:tcp", &net.IPAddr{IP: from.AsSlice()}, &net.IPAddr{IP: to.Addr().AsSlice()})
		return err
	}))
	f.t.Cleanup(func() { conn.Close() })
	return func(port uint16) { _, _ = conn.Write(syn(netip.AddrPortFrom(from, port), to)) }
}

func (f fleet) setCookies(mode string) {
	check(f.t, f.Enter("gw1", func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte(mode), 0) }))
}

func TestRepeatingASYNDoesNotHoldUpADrain(t *testing.T) {
	for counter, cookies := range map[string]string{"drop_slow_handshakes": "0", "drop_cookies": "2"} {
		t.Run(counter, func(t *testing.T) {
			f := startOnOne(t)
			f.setCookies(cookies)
			sendSYN := f.rawSource()
			var repeating sync.WaitGroup
			t.Cleanup(repeating.Wait)
			repeating.Go(func() {
				for i := 0; i < 100_000 && t.Context().Err() == nil; i++ {
					sendSYN(2000)
					time.Sleep(time.Millisecond)
				}
			})
			eventually(t, "a SYN was answered", func() bool { return f.gateway("gw1").Counters["handshakes_noted"] > 0 })
			f.MustRelay("drain", "gw1")
			if counters := f.gateway("gw1").Counters; counters[counter] > 0 {
				t.Errorf("the handshake was given up: %v", counters)
			}
		})
	}
}

func TestAFloodDoesNotCrowdOutTheNewestHandshake(t *testing.T) {
	f := startWithBuckets(t, 2) // which have room for 4,096 flows each
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	f.setCookies("2") // so that no repeated SYN-ACK is newer than the real clients
	sendSYN := f.rawSource()
	for port := uint16(1024); port < 11_024; port++ {
		if sendSYN(port); port%100 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	eventually(t, "the ledger was full", func() bool { return f.gateway("gw1").Counters["drop_handshake_notes"] > 0 })
	finish := f.stallHandshakes(10)
	check(t, f.RelayCommand("drain", "gw1").Start())
	eventually(t, "the buckets left", func() bool { return f.gateway("gw1").Buckets == 0 })
	finish()
}

func TestASlowTLSHandshakeIsClosedOnlyForADrainThatHasALimit(t *testing.T) {
	f := startOnOne(t)
	wss, _ := f.vips(7003)
	slow := tls.Client(crowd.Dial(t, f.Fleet, wss), &tls.Config{InsecureSkipVerify: true})
	time.Sleep(pastTLSGrace)
	check(t, slow.Handshake())
	// It never asks for its WebSocket, and another says nothing at all.
	crowd.Dial(t, f.Fleet, wss)
	if p := f.operate("drain", "gw1", "--deadline", "10s"); p.Handshakes != 1 || p.Ended != 0 {
		t.Errorf("the first must be counted, and the second must move: %+v", p)
	}
}

// The agent goes on asking for a straggler after its drain has been called off.
func TestASlowTLSHandshakeSurvivesAMoveIfNoDrainIsWaiting(t *testing.T) {
	f := startOnOne(t)
	wss, _ := f.vips(7003)
	slow := tls.Client(crowd.Dial(t, f.Fleet, wss), &tls.Config{InsecureSkipVerify: true})
	check(t, slow.Handshake()) // so the worker has it, and awaits its request for a WebSocket
	f.drainInBackground(1)
	f.MustRelay("undrain", "gw1")
	time.Sleep(pastTLSGrace)
	_, err := io.WriteString(slow, "GET / HTTP/1.1\r\nHost: relay\r\n\r\n")
	check(t, err)
	_, err = slow.Read(make([]byte, 1))
	check(t, err)
}

func TestADrainWithNoLimitWaitsForASlowTLSHandshake(t *testing.T) {
	f := startOnOne(t)
	wss, _ := f.vips(7003)
	slow := tls.Client(crowd.Dial(t, f.Fleet, wss), &tls.Config{InsecureSkipVerify: true})
	check(t, slow.Handshake()) // so the worker has it, and awaits its request for a WebSocket
	drained := f.drainInBackground(1)
	eventually(t, "it said what bounds the wait", func() bool { return strings.Contains(f.gateway("gw1").Trouble, "--deadline") })
	time.Sleep(pastTLSGrace)

	_, err := io.WriteString(slow, "GET /ws HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	check(t, err)
	_, err = slow.Read(make([]byte, 1))
	check(t, err)
	drained()
	if g := f.gateway("gw2"); g.Connections != 1 {
		t.Errorf("it did not move: %+v", g)
	}
}
