package e2e

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A keeper is a worker that lends and adopts whatever it is asked to, and serves nobody.
type keeper struct {
	intruder
	ln      *net.TCPListener
	adopted chan string // the service of each
}

// keep starts a keeper, which holds one connection from a new client to each of services.
func (f fleet) keep(gateway string, uid int, address string, services ...netip.AddrPort) *keeper {
	before := f.gateway(gateway)
	k := &keeper{f.intrudeOn(gateway, uid), f.listenAs(uid, gateway, address), make(chan string, 100)}
	port := k.ln.Addr().(*net.TCPAddr).Port
	k.hello(port, k.ln)
	held := map[uint64]int{}
	for _, service := range services {
		client, server := crowd.Dial(f.t, f.Fleet, service), f.acceptAs(uid, k.ln)
		held[cookie(server)] = must(wl.Duplicate(descriptor(server)))
		k.say(nil, "opened {socket: %d, client: '%v', service: '%v'}", cookie(server), client.LocalAddr(), service)
		server.Close()
	}
	k.say(nil, "ready {}")
	go k.run(held)
	eventually(f.t, "the agent had heard all that", func() bool {
		now := f.gateway(gateway)
		return now.Listeners > before.Listeners && now.Connections >= before.Connections+len(services)
	})
	return k
}

func (k *keeper) run(held map[uint64]int) {
	defer func() {
		for _, fd := range held {
			unix.Close(fd)
		}
	}()
	for m, fd, err := k.Receive(); err == nil; m, fd, err = k.Receive() {
		switch y, a, r := m.GetYield(), m.GetAdopt(), m.GetRelease(); {
		case y != nil && held[y.Socket] == 0:
			k.say(nil, "declined {handoff: %d, socket: %d}", y.Handoff, y.Socket)
		case y != nil:
			_ = k.Send(&wl.Message{Body: &wl.Message_Yielded{Yielded: &wl.Yielded{Handoff: y.Handoff, Socket: y.Socket}}}, held[y.Socket])
		case a != nil:
			held[a.Socket] = fd
			k.adopted <- a.Service
			k.say(nil, "adopted {handoff: %d, socket: %d}", a.Handoff, a.Socket)
		case r != nil && held[r.Socket] != 0:
			unix.Close(held[r.Socket])
			delete(held, r.Socket)
		}
	}
}

// stop returns once the agent has missed it.
func (k *keeper) stop(gateway string) {
	before := k.gateway(gateway).Listeners
	k.ln.Close()
	k.Close()
	eventually(k.t, "the worker had gone", func() bool { return k.gateway(gateway).Listeners < before })
}

func TestAConnectionGoesOnlyToItsOwnUsersWorker(t *testing.T) {
	const port, root = 7100, 0
	f := startOnOne(t, port)
	v4, _ := f.vips(port)
	hers := f.keep("gw1", alice, ":7100", v4)
	thief := f.keep("gw2", mallory, ":7100")
	f.fails(1, words("drain gw1 --within 3s"), "its worker for port 7100 is run by 40002, not by 40001")
	thief.stop("gw2")

	// Root may stand in for her, and the connection is hers all the same.
	f.keep("gw2", root, ":7100")
	f.operate("drain", "gw1")
	f.MustRelay("undrain", "gw1")
	hers.stop("gw1")
	second := f.keep("gw1", mallory, ":7100")
	f.fails(1, words("drain gw2 --within 3s"), "its worker for port 7100 is run by 40002, not by 40001")
	second.stop("gw1")
	hers = f.keep("gw1", alice, ":7100")
	f.operate("drain", "gw2")
	if len(thief.adopted)+len(second.adopted) > 0 || len(hers.adopted) == 0 {
		t.Errorf("another user was given %d snapshots, and their owner %d", len(thief.adopted)+len(second.adopted), len(hers.adopted))
	}
}

func TestAConnectionGoesOnlyToAWorkerAtItsVIP(t *testing.T) {
	const port = 7100
	f := startOnOne(t, port)
	v4, v6 := f.vips(port)
	targets := map[string]*keeper{}
	for _, service := range []netip.AddrPort{v4, v6} {
		f.keep("gw1", alice, service.String(), service, service, service, service)
		targets[service.String()] = f.keep("gw2", alice, service.String())
	}
	if p := f.operate("drain", "gw1"); p.Moved != 8 {
		t.Fatalf("the drain: %+v", p)
	}
	for service, k := range targets {
		for range len(k.adopted) {
			if got := <-k.adopted; got != service {
				t.Errorf("the worker at %s was given a connection to %s", service, got)
			}
		}
	}
}
