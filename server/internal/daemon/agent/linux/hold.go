package linux

import (
	"os"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// Held packets wait in a device whose queue ends with its last descriptor. If an agent ended in a handoff,
// its clients' tries would be lost, and they would back off. So around handoffs systemd has a descriptor too.

const (
	holdName = "hold"
	// holdKeptFor outlasts a freeze, unless the other party has gone silent.
	holdKeptFor = 15 * time.Second
	// holdRetry spares a drain a try for each handoff, if the supervisor does not listen.
	holdRetry = 100 * time.Millisecond
)

// keptHold returns the descriptor that systemd has kept, or nil.
func keptHold(inherited []*os.File) *os.File {
	for _, file := range inherited {
		if file.Name() == holdName {
			return file
		}
	}
	return nil
}

// A linuxGate tells its holdKeeper when a hold begins.
type linuxGate struct {
	*datapath.Gate
	hold  holdKeeper
	freed *freedWatcher
}

func (g linuxGate) SetRecord(slot steering.Slot, r steering.Record) {
	if r.Phase == steering.Holding || r.Phase == steering.Dormant {
		g.hold.begin()
	}
	g.Gate.SetRecord(slot, r)
}

// A holdKeeper talks to systemd, which a freeze must not wait for.
type holdKeeper struct{ begun, stop, stopped chan struct{} }

func keepHold(supervisor string, device syscall.Conn) holdKeeper {
	k := holdKeeper{make(chan struct{}, 1), make(chan struct{}), make(chan struct{})}
	go k.run(supervisor, device)
	return k
}

func (k holdKeeper) begin() {
	select {
	case k.begun <- struct{}{}:
	default:
	}
}

func (k holdKeeper) run(supervisor string, device syscall.Conn) {
	defer close(k.stopped)
	var stored bool
	var nextTry time.Duration
	var idle <-chan time.Time
	for {
		select {
		case <-k.begun:
			if !stored && supervisor != "" && host.Now() >= nextTry {
				stored, nextTry = storeWith(supervisor, holdName, device) == nil, host.Now()+holdRetry
			}
			idle = time.After(holdKeptFor)
		case <-idle:
			stored = stored && unstore(supervisor, holdName) != nil
			if stored {
				idle = time.After(time.Second)
			}
		case <-k.stop:
			return
		}
	}
}

func (k holdKeeper) Close() error {
	close(k.stop)
	<-k.stopped
	return nil
}
