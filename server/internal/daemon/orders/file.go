package orders

import (
	"encoding/json"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// diskPatience bounds a save. A failing disk is a common reason to drain a host, and must not prevent that.
const diskPatience = 2 * time.Second

// A file carries the orders over a restart and a boot. If it is lost they are unknown, which no boot lifts.
type file struct {
	path, boot string
	log        *slog.Logger

	latest  atomic.Pointer[fleet.Orders]
	saved   atomic.Pointer[fleet.Orders] // what the next boot may read
	writing sync.Mutex
}

type contents struct {
	Boot      string
	OrderedBy fleet.Orders
}

// load does not believe a file that it cannot write, for that may have missed an order.
func (f *file) load() fleet.Orders {
	var c contents
	f.saved.Store(new(fleet.Orders))
	if text, err := os.ReadFile(f.path); err != nil || json.Unmarshal(text, &c) != nil {
		return nil
	}
	if c.Boot != f.boot {
		c.OrderedBy = c.OrderedBy.AfterBoot()
	}
	if f.saved.Store(&c.OrderedBy); !f.save(c.OrderedBy) {
		return nil
	}
	return c.OrderedBy
}

func (f *file) save(o fleet.Orders) (saved bool) {
	f.latest.Store(&o)
	done := make(chan error, 1)
	go func() {
		f.writing.Lock()
		defer f.writing.Unlock()
		latest := f.latest.Load()
		err := f.write(contents{f.boot, *latest})
		if err == nil {
			f.saved.Store(latest)
		} else {
			f.log.Error("could not save who has ordered a drain; after a reboot, this node may need 'relay undrain'", "error", err)
			if os.Remove(f.path) == nil {
				f.saved.Store(new(fleet.Orders))
			}
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err == nil
	case <-time.After(diskPatience):
		return false
	}
}

// blamesShutdown reports whether a boot would lift all that the disk has.
func (f *file) blamesShutdown() bool {
	saved := *f.saved.Load()
	return len(saved) > 0 && len(saved.Without(fleet.ByShutdown, fleet.ByLastShutdown)) == 0
}

func (f *file) write(c contents) error {
	text, _ := json.Marshal(c) // it has only strings
	return durable.Write(f.path, text, 0o600)
}
