package rig

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// Connect returns n echo clients that have been served.
func (r *Rig) Connect(n int) (conns []net.Conn) {
	r.t.Helper()
	addrs := crowd.EchoAddrs(r.Fleet)
	for i := range n {
		conns = append(conns, crowd.Dial(r.t, r.Fleet, addrs[i%2]))
	}
	r.ExpectEchoes(conns)
	return conns
}

// Split connects n echo clients, and returns those that a gateway serves apart from the rest.
func (r *Rig) Split(n int, gateway string) (its, others []net.Conn) {
	r.t.Helper()
	its, others = r.Partition(r.Connect(n), gateway)
	if len(its) == 0 || len(others) == 0 {
		r.t.Fatalf("%s has %d of the %d clients", gateway, len(its), n)
	}
	return its, others
}

// Partition returns those of conns for which a gateway has a socket apart from the rest.
func (r *Rig) Partition(conns []net.Conn, gateway string) (its, others []net.Conn) {
	r.t.Helper()
	served := r.Clients(gateway)
	for _, c := range conns {
		if slices.Contains(served, ClientAddr(c)) {
			its = append(its, c)
		} else {
			others = append(others, c)
		}
	}
	return its, others
}

// ClientAddr returns the address of a client's end.
func ClientAddr(c net.Conn) netip.AddrPort { return netip.MustParseAddrPort(c.LocalAddr().String()) }

// Clients returns the far ends of a gateway's echo sockets. A client of another service may have the same address and port as one of these.
func (r *Rig) Clients(gateway string) (clients []netip.AddrPort) {
	r.t.Helper()
	echo := crowd.EchoAddrs(r.Fleet)
	r.Check(r.Enter(gateway, func() error {
		kernel, err := sockdiag.Open()
		if err != nil {
			return err
		}
		defer kernel.Close()
		sockets, err := kernel.List()
		for _, s := range sockets {
			if slices.Contains(echo, s.Local) {
				clients = append(clients, s.Remote)
			}
		}
		return err
	}))
	return clients
}

// ExpectEchoes checks that every byte sent on each connection comes back.
func (r *Rig) ExpectEchoes(conns []net.Conn) {
	r.t.Helper()
	for i, c := range conns {
		r.Check(crowd.Echo(c, crowd.Random(uint64(i)), 4000))
	}
}

// ExpectResets checks that each connection ends in a reset, with no byte before it.
func (r *Rig) ExpectResets(conns []net.Conn) {
	r.t.Helper()
	sent := make([]error, len(conns))
	for i, c := range conns { // all at once, since each reset waits for a reading of the store
		r.Check(c.SetDeadline(time.Now().Add(patience)))
		_, sent[i] = c.Write([]byte("anyone?"))
	}
	for i, c := range conns {
		err := sent[i]
		if err == nil {
			_, err = c.Read(make([]byte, 1))
		}
		if !errors.Is(err, syscall.ECONNRESET) {
			r.t.Fatalf("client %v got %v, not a reset", c.LocalAddr(), err)
		}
	}
}

// AwaitService returns when a volley of new connections, wide enough to reach
// every gateway's buckets, is served in full. It says when that volley began.
func (r *Rig) AwaitService() (began time.Time) {
	r.t.Helper()
	addrs := crowd.EchoAddrs(r.Fleet)
	r.Eventually("every new client was served", func() bool {
		began = time.Now()
		var failed atomic.Bool
		var volley sync.WaitGroup
		for i := range 64 {
			volley.Go(func() { failed.CompareAndSwap(false, r.visit(addrs[i%2]) != nil) })
		}
		volley.Wait()
		return !failed.Load()
	})
	return began
}

func (r *Rig) visit(addr netip.AddrPort) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), 500*time.Millisecond)
	defer cancel()
	c, err := r.DialFrom(ctx, "client1", addr.String())
	if err != nil {
		return err
	}
	defer c.Close()
	return crowd.Echo(c, crowd.Random(0), 100)
}
