package pairs

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
)

const patience = 4 * time.Minute

var backbone = fabric.Port{Zone: fabric.Services, Number: 1}.Addrs()

func TestPairsSurviveDrainsAndPowerCuts(t *testing.T) {
	w := newWorld(t, lab.Options{Gateways: 3, Fronts: 2, EchoOnly: true, Egress: true})
	w.gather(2 * kindsOfPair)

	// A new agent must learn the groups, and a new worker must be given them.
	w.MustRelay("lab", "fault", "restart-agent", "gw1")
	retire := w.retire["gw1"]
	w.startWorker("gw1")
	w.check(retire())

	w.keepArriving()
	for _, gateway := range []string{"gw1", "gw2"} {
		t.Log(w.MustRelay("drain", gateway))
		w.MustRelay("lab", "fault", "kill", gateway)
	}
	w.finish()
}

func TestWithNoEgressAddressPairsAreServedAndADrainSaysWhyTheyStay(t *testing.T) {
	w := newWorld(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true})
	w.gather(kindsOfPair)
	if r := w.Relay("drain", "gw1", "--dry-run"); r.Code == 0 || !strings.Contains(r.Stdout+r.Stderr, "dialled from the host's own address") {
		t.Errorf("the dry run said: %+v", r)
	}
	w.finish()
}

type world struct {
	*labtest.Fleet
	t       *testing.T
	vips    [2]netip.Addr
	retire  map[string]func() error // the latest worker of each gateway
	over    chan struct{}
	finish  func() // ends every pair, and waits for its checks
	playing sync.WaitGroup
	allChat bool // so that no pair ends early

	mu    sync.Mutex
	pairs []*pair
}

func newWorld(t *testing.T, o lab.Options) *world { return newWorldOf(t, o, (*world).startWorker) }

func newWorldOf(t *testing.T, o lab.Options, startWorker func(w *world, gateway string)) *world {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, o), t: t, retire: map[string]func() error{}, over: make(chan struct{})}
	status := w.MustStatus()
	w.vips = [2]netip.Addr{status.VIP4, status.VIP6}
	backend := w.listen(backendPort)
	go func() {
		for c, err := backend.Accept(); err == nil; c, err = backend.Accept() {
			go w.playBackend(c)
		}
	}()
	for i := range o.Gateways {
		startWorker(w, fmt.Sprint("gw", i+1))
	}
	w.finish = sync.OnceFunc(func() { close(w.over); w.playing.Wait() })
	t.Cleanup(w.finish)
	return w
}

func (w *world) listen(port int) (backend net.Listener) {
	w.check(w.Enter("backbone", func() (err error) {
		plain := net.ListenConfig{KeepAlive: -1}
		plain.SetMultipathTCP(false)
		backend, err = plain.Listen(w.t.Context(), "tcp", fmt.Sprint(":", port))
		return err
	}))
	w.t.Cleanup(func() { _ = backend.Close() })
	return backend
}

func (w *world) startWorker(gateway string) {
	socket, err := w.AgentSocket(gateway)
	w.check(err)
	self, err := os.Executable()
	w.check(err)
	cmd := w.Command(gateway, "env", "RELAY_AGENT="+socket,
		fmt.Sprint("RELAY_TEST_BACKEND4=", netip.AddrPortFrom(backbone[0], backendPort)),
		fmt.Sprint("RELAY_TEST_BACKEND6=", netip.AddrPortFrom(backbone[1], backendPort)), self)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	w.check(err)
	out, err := cmd.StdoutPipe()
	w.check(err)
	w.check(cmd.Start())
	w.t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	_, err = bufio.NewReader(out).ReadString('\n')
	w.check(err)
	w.retire[gateway] = func() error { return errors.Join(in.Close(), cmd.Wait()) }
}

func (w *world) add() *pair {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := newPair(uint32(len(w.pairs)))
	if w.allChat {
		p.up.habit, p.down.habit = chats, chats
	} else if len(w.pairs) >= kindsOfPair { // a stall takes megabytes, so one of each kind is enough
		p.up.habit, p.down.habit = p.up.habit%stalls, p.down.habit%stalls
	}
	w.pairs = append(w.pairs, p)
	w.playing.Go(func() {
		if err := w.playClient(p); err != nil && w.t.Context().Err() == nil {
			w.t.Errorf("pair %d, with habits %d up and %d down: %v", p.number, p.up.habit, p.down.habit, err)
		}
	})
	return p
}

// gather returns once so many new pairs have reached the backend.
func (w *world) gather(n int) {
	var added []*pair
	for range n {
		added = append(added, w.add())
	}
	for began := time.Now(); slices.ContainsFunc(added, func(p *pair) bool { return p.legs.Load() == 0 }); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience || w.t.Failed() {
			w.t.Fatal("some pairs have not reached the backend")
		}
	}
}

// keepArriving has dials cross the moves.
func (w *world) keepArriving() {
	w.playing.Go(func() {
		for range 400 {
			select {
			case <-w.over:
				return
			case <-time.After(10 * time.Millisecond):
				w.add()
			}
		}
	})
}

// limit closes c when the test ends, or done is called.
func (w *world) limit(c net.Conn) (done func()) {
	_ = c.SetDeadline(time.Now().Add(patience))
	stop := context.AfterFunc(w.t.Context(), func() { _ = c.Close() })
	return func() { stop(); _ = c.Close() }
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}
