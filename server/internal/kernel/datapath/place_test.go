package datapath

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestAWrongSettingLeavesTheRunningProgramsAlone(t *testing.T) {
	h := loneHost(t, gateAddr)
	h.IP("link add eth1 type veth peer name eth2")
	must(t, errors.Join(h.openFront().Close(), h.openGate().Close()))
	open := func(c Config) (front, gate error) {
		h.Do(func() error {
			var f *Front
			var g *Gate
			if f, front = OpenFront(c); front == nil {
				f.Close()
			}
			if g, gate = OpenGate(c); gate == nil {
				g.Close()
			}
			return nil
		})
		return front, gate
	}
	wrongAddr, otherLink := h.config, h.config
	wrongAddr.Addr, otherLink.Link = peerAddr, "eth1"
	for remedy, c := range map[string]Config{"correct addr": wrongAddr, "correct link": otherLink} {
		front, gate := open(c)
		for _, err := range []error{front, gate} {
			if err == nil || !strings.Contains(err.Error(), remedy) {
				t.Errorf("got %v, want to be told to %s", err, remedy)
			}
			if final := errors.Is(err, ErrWrongSetting); final != (c.Link == "eth1") {
				t.Errorf("%v: final = %t, but only an address that is missing may yet come", err, final)
			}
		}
	}
	h.IP("addr add " + gateAddr.String() + "/32 dev eth1")
	must(t, errors.Join(open(otherLink)))
}

// A drain may still be reading them as its agent stops.
func TestCountersMayBeReadWhileAGateCloses(t *testing.T) {
	g := loneHost(t, gateAddr).openGate()
	ended := make(chan error)
	go func() {
		for {
			if _, err := g.Counters(); err != nil {
				ended <- err
				return
			}
		}
	}()
	must(t, g.Close())
	if err := <-ended; !errors.Is(err, os.ErrClosed) {
		t.Errorf("got %v, want %v", err, os.ErrClosed)
	}
}
