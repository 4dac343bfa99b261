package pairs

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestQuietPairsAreReadInPlaceAtEveryMoveAndKeepTheirKeepalives(t *testing.T) {
	const echoPort, pairs = backendPort + 1, 20
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) {
		w.startEdge(gateway, fmt.Sprint(":", backendPort), fmt.Sprint(":", echoPort))
	})
	backend := w.listen(echoPort)
	go func() {
		for c, err := backend.Accept(); err == nil; c, err = backend.Accept() {
			go func() { _, _ = io.Copy(c, c); _ = c.Close() }()
		}
	}()
	inPlace := func(gateway string) uint64 { return w.Gateway(gateway).Counters["connections_read_in_place"] }
	var clients []net.Conn
	echo := func() {
		for _, c := range clients {
			w.check(crowd.Echo(c, rand.NewChaCha8([32]byte{}), 100))
		}
	}

	source, target := "gw1", "gw2"
	w.MustRelay("drain", target)
	for i := range pairs {
		clients = append(clients, crowd.Dial(t, w.Fleet, netip.AddrPortFrom(w.vips[i%2], plainPort)))
	}
	echo()
	for range 3 {
		// Each socket shows its keepalive's timer only once all that it sent has been acknowledged.
		w.awaitKeepalives(source, fmt.Sprintf("sport = :%d or dport = :%d", plainPort, echoPort), 2*pairs)
		before := inPlace(source)
		w.MustRelay("undrain", target)
		w.MustRelay("drain", source)
		if got := inPlace(source) - before; got != pairs {
			t.Fatalf("%d of %d pairs were read in place on %s", got, pairs, source)
		}
		echo()
		source, target = target, source
	}

	// A leg whose route has left the gate's link must stay, however quiet it is.
	w.awaitKeepalives(source, fmt.Sprintf("sport = :%d or dport = :%d", plainPort, echoPort), 2*pairs)
	w.shell(source, fmt.Sprintf("ip link add overlay up type vxlan id 7 dstport 4789 remote %v; "+
		"ip route add default via 10.7.0.1 dev overlay onlink table 7; ip rule add from %v table 7", backbone[0], fabric.Egress4))
	w.MustRelay("undrain", target)
	if r := w.Relay("drain", source, "--deadline", "4s"); r.Code == 0 || !strings.Contains(r.Stdout+r.Stderr, "leads by overlay") {
		t.Errorf("a drain of a source whose route has changed said: %+v", r)
	}
}

func (w *world) awaitKeepalives(gateway, filter string, want int) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		listed := labtest.Run(w.t, w.Command(gateway, "ss", "-Htno", "state", "established", filter)).Stdout
		if strings.Count(listed, "timer:(keepalive") == want {
			return
		} else if time.Since(began) > 30*time.Second {
			w.t.Fatalf("%d sockets on %s should have keepalives:\n%s", want, gateway, listed)
		}
	}
}
