package e2e

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestADrainKeepsConnectionsWhoseHandshakesWereForgotten(t *testing.T) {
	const clients = 20
	f := startOnOne(t)
	f.setCookies("2")
	f.run("client1", dropFinalAcks, "nft", "-f", "-")
	var conns []net.Conn
	for i := range clients {
		conns = append(conns, crowd.Dial(t, f.Fleet, crowd.EchoAddrs(f.Fleet)[i%2]))
	}
	eventually(t, "the cookies were forgotten", func() bool { return f.gateway("gw1").Counters["drop_cookies"] == clients })

	f.signalEcho("gw1", syscall.SIGSTOP)
	f.run("client1", "", "nft", "delete", "table", "inet", "stall")
	for _, c := range conns {
		_, err := c.Write([]byte{1})
		check(t, err)
	}
	eventually(t, "all were queued", func() bool { return f.sockets("gw1", "established") == clients })
	drained := f.drainInBackground(clients)
	f.signalEcho("gw1", syscall.SIGCONT)
	drained()
	if got := f.sockets("gw2", "established"); got != clients {
		t.Errorf("%d of %d reached gw2", got, clients)
	}
	f.powerOff("gw1")
	for i, c := range conns {
		_, err := io.ReadFull(c, make([]byte, 1))
		check(t, err)
		check(t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
	}
}

func TestAHandshakeThatAFloodPushedOutFinishesAfterItsBucketHasLeft(t *testing.T) {
	for name, c := range map[string]struct {
		cookies string
		build   func(testing.TB) string
	}{
		"request sockets":               {"0", labtest.BinDir},
		"SYN cookies":                   {"2", labtest.BinDir},
		"SYN cookies, as on real hosts": {"2", labtest.SabotagedBinDir},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const clients, room = 12, 2 * 4096
			f := fleet{labtest.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 2, Buckets: 2, BinDir: c.build(t)}), t}
			f.MustRelay("drain", "gw2")
			f.MustRelay("undrain", "gw2")
			// Namespaces share one secret, so gw2 could take gw1's cookies, as no other host can.
			check(t, f.Enter("gw2", func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte("0"), 0) }))
			f.setCookies(c.cookies)
			sendSYN := f.rawSource()
			finish := f.stallHandshakes(clients)

			f.setCookies("2")
			for port := uint16(1024); port < 1024+room+2000; port++ {
				if sendSYN(port); port%100 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			eventually(t, "the ledger was full", func() bool { return f.gateway("gw1").Counters["drop_handshake_notes"] > 1000 })
			drain := f.RelayCommand("drain", "gw1", "--evict", "1") // or it waits for the flood's own to die
			check(t, drain.Start())
			eventually(t, "the buckets left", func() bool { g := f.gateway("gw1"); return g.Buckets+g.Handoffs == 0 })
			finish()
			check(t, drain.Wait())
			if got := f.sockets("gw2", "established"); got != clients {
				t.Errorf("%d of %d reached gw2", got, clients)
			}
		})
	}
}

// The flood follows the buckets, so gw2's kernel looks for cookies too, and it has gw1's secret.
func TestALatecomerHasOneGatewayThoughBothSendCookies(t *testing.T) {
	for name, c := range map[string]struct {
		fronts  int
		restart bool
	}{"with no fronts": {0, false}, "and its source's agent restarts": {2, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const clients, room = 12, 2 * 4096
			f := fleet{labtest.Start(t, lab.Options{Gateways: 2, Fronts: c.fronts, Workers: 1, Buckets: 2, EchoOnly: true}), t}
			endLull := labtest.Lull(t)
			defer endLull()
			f.MustRelay("drain", "gw2")
			f.MustRelay("undrain", "gw2")
			check(t, f.Enter("gw2", func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte("2"), 0) }))
			f.setCookies("2")
			sendSYN := f.rawSource()
			f.run("client1", dropFinalAcks, "nft", "-f", "-")
			dialed, echo := time.Now(), f.dialMany(clients)
			for port := uint16(1024); port < 1024+room+2000; port++ {
				if sendSYN(port); port%100 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			eventually(t, "the ledger was full", func() bool { return f.gateway("gw1").Counters["drop_handshake_notes"] > 1000 })
			f.MustRelay("drain", "gw1", "--detach", "--evict", "1")
			eventually(t, "the buckets left", func() bool { g := f.gateway("gw1"); return g.Buckets+g.Handoffs == 0 })
			if c.restart {
				f.MustRelay("lab", "fault", "restart-agent", "gw1")
				time.Sleep(1500 * time.Millisecond) // for its owner to ask for the list
			}
			for port := uint16(20000); port < 20100; port++ {
				sendSYN(port)
			}
			eventually(t, "gw2 sent cookies", func() bool { return f.gateway("gw2").Counters["handshakes_noted"] > 0 })
			f.run("client1", "", "nft", "delete", "table", "inet", "stall")
			endLull()
			if took := time.Since(dialed); took > 8*time.Second {
				t.Fatalf("this machine took %v of the 10 s for which a handshake is awaited", took)
			}
			echo()
			if on := f.sockets("gw2", "established"); on > 0 && time.Since(dialed) < 10*time.Second {
				t.Fatalf("%d of %d are on a gateway that did not answer them", on, clients)
			}
			// Once the wait is over they move.
			eventually(t, "the gateway that answered them had them all", func() bool {
				return f.sockets("gw1", "established") == clients || f.gateway("gw1").Counters["connections_moved"] == clients
			})
		})
	}
}
