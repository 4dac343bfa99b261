package linux

import (
	"sync"
	"sync/atomic"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A freedWatcher ends the gate's notes. It costs every close on the host a message, so it starts only when there can be some.
// While it misses nothing, a note that remains is of a socket that a server still has, with input that may be unread.
type freedWatcher struct {
	gate    *datapath.Gate
	table   *sockdiag.Conn
	watcher *sockdiag.Watcher

	mu       sync.Mutex
	doubtful map[uint64]uint16 // the notes whose sockets may have been freed before it started
	missed   atomic.Bool       // so may any other's, since
}

func (f *freedWatcher) start() (err error) {
	if f.watcher != nil {
		return nil
	}
	freed := func(cookie uint64) {
		if cookie != 0 && f.gate.NoteClosed(cookie) != nil {
			f.missed.Store(true)
		}
	}
	if f.watcher, err = sockdiag.WatchFreed(freed, func() { f.missed.Store(true) }); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.doubtful, err = f.gate.Unclosed(); err != nil {
		f.missed.Store(true)
	} else if len(f.doubtful) > 0 {
		alive, _ := f.table.Unfreed() // or they stay in doubt
		for _, cookie := range alive {
			delete(f.doubtful, cookie)
		}
	}
	return nil
}

// GiveUpUnclosed leaves the drain waiting for any note that it cannot end.
func (g linuxGate) GiveUpUnclosed() (count int) {
	f := g.freed
	f.mu.Lock()
	defer f.mu.Unlock()
	missed := f.missed.Swap(false)
	notes, err := g.Unclosed()
	for cookie := range notes {
		if _, old := f.doubtful[cookie]; missed || old || cookie == 0 {
			if failure := g.NoteClosed(cookie); failure != nil {
				err = failure
			} else {
				count++
			}
		}
	}
	if missed && err != nil {
		f.missed.Store(true)
	}
	return count
}

func (f *freedWatcher) Close() error {
	if f.watcher == nil {
		return nil
	}
	return f.watcher.Close()
}

func (g linuxGate) WatchPort(port uint16) error {
	if err := g.freed.start(); err != nil {
		return err
	}
	return g.Gate.WatchPort(port)
}
