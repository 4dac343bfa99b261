package node

import (
	"net"
	"testing"

	"github.com/tidewater/relay/server/kube/internal/plan"
)

func TestOnlyAPortThatTheNodeHasOnEveryAddressIsSetAside(t *testing.T) {
	var listeners []plan.Listener
	for _, address := range []string{":0", "127.0.0.1:0"} { // the second is as an edge's at a VIP
		ln, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer ln.Close()
		listeners = append(listeners, plan.Listener{Service: address, Listen: ln.Addr().(*net.TCPAddr).AddrPort()})
	}
	if free, taken := withoutTaken(listeners); len(free) != 1 || len(taken) != 1 || taken[0].Service != ":0" {
		t.Errorf("%v are free, and %v taken", free, taken)
	}
}
