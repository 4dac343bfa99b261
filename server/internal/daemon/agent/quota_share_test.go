package agent

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestWhatOneUserCanMakeItsAgentRememberDoesNotGrowWithItsLinks(t *testing.T) {
	share := new(share)
	server := &workerServer{layout: steering.Layout{VIPs: []netip.Addr{netip.MustParseAddr("192.0.2.1")}}}
	remembered := 0
	for _, reports := range []uint64{maxUnmovable, 1} {
		r, w := reader{workerServer: server, unmovable: map[uint64]bool{}, share: share}, &worker{uid: 1000}
		for socket := range reports {
			if err := r.hearOpened(w, &workerlink.Opened{Socket: socket, Client: "10.0.0.1:1", Service: "10.0.0.2:7000"}); err != nil {
				t.Fatal(err)
			}
			r.heard = r.heard[:0]
		}
		remembered += len(r.unmovable)
	}
	if remembered > maxUnmovable {
		t.Errorf("each of its links may make up %d sockets", maxUnmovable)
	}
}
