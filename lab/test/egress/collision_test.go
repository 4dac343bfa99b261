package egress

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startBackend serves on the backbone's node until the test ends. It returns an address in each family.
func startBackend(t *testing.T, f *labtest.Fleet, serve func(net.Conn)) (addrs []netip.AddrPort) {
	var ln net.Listener
	check(t, f.Enter("backbone", func() (err error) { ln, err = net.Listen("tcp", ":9000"); return err }))
	t.Cleanup(func() { ln.Close() })
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			context.AfterFunc(t.Context(), func() { c.Close() })
			_ = c.(*net.TCPConn).SetKeepAlive(false) // it fails only if c has ended
			go serve(c)
		}
	}()
	for _, addr := range (fabric.Port{Zone: fabric.Services, Number: 1}).Addrs() {
		addrs = append(addrs, netip.AddrPortFrom(addr, 9000))
	}
	return addrs
}

// ownBuckets returns those that a gateway's gate delivers, and the fleet's layout.
func ownBuckets(t *testing.T, f *labtest.Fleet, gateway string) (map[steering.Bucket]bool, steering.Layout) {
	dir, err := f.PinDir(gateway)
	check(t, err)
	var memo struct{ Layout steering.Layout }
	gate, err := datapath.ViewGate(dir)
	check(t, errors.Join(err, datapath.ReadGateMemo(dir, &memo)))
	own := map[steering.Bucket]bool{}
	for b, route := range gate.Buckets {
		if route.Kind == steering.Local {
			own[b] = true
		}
	}
	return own, memo.Layout
}

// dialAsAgent makes the test's choice of tuple, which no worker can.
func dialAsAgent(t *testing.T, f *labtest.Fleet, gateway string, leg steering.Flow) (conn net.Conn, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = f.Enter(gateway, func() error {
		host, err := repair.Open()
		if err != nil {
			return err
		}
		defer host.Close()
		host.Routed = fabric.Egress6
		fd, err := host.Dial(ctx, leg.Service, leg.Client, datapath.MarkDial)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(fd), "leg")
		defer file.Close()
		conn, err = net.FileConn(file)
		return err
	})
	return conn, err
}

func TestAnUnheardGatewaysLegsOutliveItsSuccessorsDials(t *testing.T) {
	f := start(t, lab.Options{Fronts: 2, Egress: true, Grace: 10 * time.Minute})
	backends := startBackend(t, f, func(c net.Conn) { _, _ = io.Copy(c, c) })
	own, layout := ownBuckets(t, f, "gw1")
	legs := map[steering.Flow]net.Conn{}
	for b := range own {
		leg := layout.Leg(b, backends[len(legs)%2], 0)
		conn, err := dialAsAgent(t, f, "gw1", leg)
		check(t, err)
		defer conn.Close()
		if legs[leg] = conn; len(legs) == 16 {
			break
		}
	}

	fault(t, f, "freeze", "gw1")
	deadline := time.Now().Add(2 * time.Minute)
	for leg := range legs {
		for i := 0; ; i++ {
			successor := []string{"gw2", "gw3"}[i%2]
			if own, _ := ownBuckets(t, f, successor); own[layout.Bucket(leg)] {
				if _, err := dialAsAgent(t, f, successor, leg); !errors.Is(err, repair.ErrTaken) {
					t.Fatalf("%s dialled %v: error %v", successor, leg, err)
				}
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("nobody has inherited %v", leg)
			}
		}
	}
	fault(t, f, "thaw", "gw1")
	for leg, conn := range legs {
		if err := errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), crowd.Echo(conn, crowd.Random(1), 10_000)); err != nil {
			t.Errorf("%v: %v", leg, err)
		}
	}
}
