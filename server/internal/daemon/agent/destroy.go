package agent

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

const (
	// One user's sockets may keep a destroyer waiting for destroyPatience in each destroyPeriod.
	destroyPatience, destroyPeriod = 100 * time.Millisecond, 10 * time.Second
	// promptDestroy is a wait that is not counted. Most take some tens of microseconds.
	promptDestroy = 500 * time.Microsecond
)

// A destroyer ends sockets by their addresses. That takes a socket's lock, which its worker can keep.
// So it waits only briefly, and then lets the socket end later. The gate has a note of it by then:
// it sends nothing more, whatever its route, and no agent will wake it. Only one goroutine may use it.
type destroyer struct {
	table host.SocketTable
	log   *slog.Logger
	queue errands
	users map[uint32]*destroyAccount
}

type destroyAccount struct {
	unfinished    atomic.Int32
	since, waited time.Duration
}

func newDestroyer(table host.SocketTable, log *slog.Logger) *destroyer {
	return &destroyer{table: table, log: log, users: map[uint32]*destroyAccount{}}
}

// destroy reports whether the socket has gone by the time that it returns.
func (d *destroyer) destroy(f steering.Flow) (gone bool, _ error) {
	v, err := d.table.Pick(f.Service, f.Client)
	if err != nil {
		return false, err
	}
	return d.end(f, v)
}

func (d *destroyer) end(f steering.Flow, v sockdiag.Victim) (gone bool, err error) {
	if v.Cookie == 0 {
		return true, v.Destroy()
	}
	account, begun, done := d.account(v.UID), now(), make(chan error, 1)
	behind := account.unfinished.Add(1) > 1
	d.queue.do(v.UID, func() {
		err := v.Destroy()
		if err != nil {
			d.log.Error("could not destroy a socket", "flow", f, "error", err)
		}
		account.unfinished.Add(-1)
		done <- err
	})
	if behind || account.waited >= destroyPatience {
		return false, nil
	}
	select {
	case err = <-done:
		gone = true
	case <-time.After(destroyPatience - account.waited):
		d.log.Warn("a socket is slow to be destroyed, so it is fenced until then; its worker may be holding its lock", "flow", f, "uid", v.UID)
	}
	if waited := now() - begun; !gone || waited > promptDestroy {
		account.waited += waited
	}
	return gone, err
}

func (d *destroyer) account(uid uint32) *destroyAccount {
	a := d.users[uid]
	if a == nil {
		a = &destroyAccount{}
		d.users[uid] = a
	}
	if now() > a.since+destroyPeriod {
		a.since, a.waited = now(), 0
	}
	return a
}

// finish gives the sockets that were left to end later a few seconds more.
func (d *destroyer) finish() { waitBriefly(&d.queue.running) }
