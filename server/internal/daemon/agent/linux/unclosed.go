package linux

import (
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A freedWatcher ends the gate's notes. It costs every close on the host a message, so it starts only when there can be some.
type freedWatcher struct {
	gate    *datapath.Gate
	watcher *sockdiag.Watcher
}

func (f *freedWatcher) start() (err error) {
	if f.watcher == nil {
		f.watcher, err = sockdiag.WatchFreed(func(cookie uint64) { _ = f.gate.NoteClosed(cookie) }) // a note that stays only holds up a drain
	}
	return err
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
