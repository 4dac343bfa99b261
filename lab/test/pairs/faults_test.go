package pairs

import (
	"bufio"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestAnAgentThatDiesInAHandoffPartsNoPair(t *testing.T) {
	w := newWorld(t, lab.Options{Gateways: 2, Fronts: 1, Buckets: 16, EchoOnly: true, Egress: true, BinDir: labtest.SabotagedBinDir(t)})
	w.gather(4 * kindsOfPair)
	source, target := "gw1", "gw2"
	for _, crash := range []struct {
		victim *string
		after  sabotage.Step
	}{{&source, "prepare"}, {&source, "commit"}, {&target, "vote"}, {&target, "activate"}} {
		socket, err := w.AgentSocket(*crash.victim)
		w.check(err)
		trap, err := sabotage.Set(socket, sabotage.Order{At: crash.after.After()})
		w.check(err)
		interrupted := w.RelayCommand("drain", source)
		w.check(interrupted.Start())
		select {
		case <-trap.Sprung():
		case <-time.After(patience):
			t.Fatalf("%s was never reached", crash.after)
		}
		w.MustRelay("lab", "fault", "restart-agent", *crash.victim)
		_ = interrupted.Wait()
		w.MustRelay("drain", source)
		w.MustRelay("undrain", source)
		source, target = target, source
	}
	w.finish()
}

// askForUpload returns a client of uploadTo, and its answer.
func (w *world) askForUpload(backend netip.AddrPort, size int) (net.Conn, string) {
	c, err := w.DialFrom(w.t.Context(), "client1", netip.AddrPortFrom(w.vips[0], uploadPort).String())
	w.check(err)
	w.limit(c)
	fmt.Fprintln(c, backend, size)
	answer, err := bufio.NewReader(c).ReadString('\n')
	w.check(err)
	return c, strings.TrimSpace(answer)
}

// upload makes pairs in both families, and returns their far ends.
func (w *world) upload(pairs, size int) (clients, legs []net.Conn) {
	backend := w.listen(uploadPort)
	for i := range pairs {
		client, answer := w.askForUpload(netip.AddrPortFrom(backbone[i%2], uploadPort), size)
		if answer != "<nil>" {
			w.t.Fatal(answer)
		}
		leg, err := backend.Accept()
		w.check(err)
		w.limit(leg)
		clients, legs = append(clients, client), append(legs, leg)
	}
	return clients, legs
}

func TestLegsThatOutlastTheirClientsDeliverAfterAPowerCut(t *testing.T) {
	w := newWorld(t, lab.Options{
		Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true, Firewall: true, EchoOnly: true, Egress: true, SpareAddress: true,
	})
	for backend, want := range map[netip.Addr]string{backbone[0]: "connection refused", backbone[0].Next(): "--allow-backend"} {
		client, answer := w.askForUpload(netip.AddrPortFrom(backend, uploadPort), 0)
		if w.check(client.Close()); !strings.Contains(answer, want) {
			t.Errorf("a dial to %v gave %q", backend, answer)
		}
	}
	const size = 1 << 20
	clients, legs := w.upload(24, size)
	for _, client := range clients {
		w.check(client.Close())
	}
	w.MustRelay("drain", "gw2")
	w.MustRelay("lab", "fault", "kill", "gw2")
	for _, leg := range legs {
		var s stream
		if err := s.check(leg, nil); err != nil || s.read.Load() != size {
			t.Errorf("%v delivered %d bytes: %v", leg.RemoteAddr(), s.read.Load(), err)
		}
	}
}
