package labtest

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A pool is the host's slots for one kind of lab.
type pool struct {
	name    string
	slots   int
	looking sync.Mutex // hundreds of a process's tests may wait, and one is enough to look
}

var (
	// A lab uses most of a core, and several as it starts. More than 32 labs have not been tried.
	quiet = pool{name: "labtest", slots: min(max(1, runtime.NumCPU()*3/4), 32)}
	// One that is loaded, and whose clients' stalls are judged, needs four.
	busy = pool{name: "labtest-busy", slots: max(1, runtime.NumCPU()/4)}
)

// holders are the tests of this process that have a slot, by name.
var holders sync.Map

// takeSlot waits for one of the host's slots, which are file locks shared
// by all test processes. A test needs only one, however many labs it and its
// subtests start; otherwise it could wait for itself.
func (p *pool) takeSlot(t testing.TB) {
	t.Helper()
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, held := holders.Load(name); held {
			return
		}
	}
	p.looking.Lock()
	defer p.looking.Unlock()
	for slot := 0; ; slot = (slot + 1) % p.slots {
		lock, err := lockFile(filepath.Join(os.TempDir(), fmt.Sprintf("relay-%s-%d.lock", p.name, slot)), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			if slot == p.slots-1 {
				time.Sleep(50 * time.Millisecond)
			}
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		holders.Store(t.Name(), true)
		t.Cleanup(func() {
			holders.Delete(t.Name())
			lock.Close()
		})
		return
	}
}

func lockFile(name string, how int) (*os.File, error) {
	f, err := os.OpenFile(name, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), how); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
