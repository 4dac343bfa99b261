package agent

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

type busyLink struct {
	host.Repair
	host.Windows
	fd             int // has segments queued
	forged, cloned bool
}

func (l busyLink) Queued(fd int) bool             { return fd == l.fd }
func (l busyLink) ForgedQueued() bool             { return l.forged }
func (l busyLink) CloneQueued(steering.Flow) bool { return l.cloned }

func TestAForgedSegmentInTheQueueHoldsBackEverySocket(t *testing.T) {
	sockets := []*socket{{fd: 1}, {fd: 2, legs: []*socket{{fd: 3}}}}
	for link, want := range map[busyLink][]bool{{}: {false, false}, {fd: 3}: {false, true}, {forged: true}: {true, true}, {cloned: true}: {true, true}} {
		if queued := (socketOps{repair: link, windows: link}).awaitDeparture(sockets, 0); !slices.Equal(queued, want) {
			t.Errorf("with %+v, queued is %v, not %v", link, queued, want)
		}
	}
}
