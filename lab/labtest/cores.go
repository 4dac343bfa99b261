package labtest

import (
	"os"
	"path"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/corelock"
)

const (
	// Cores is how many a lab takes. It uses under one on average, but a daemon that starts fills one for seconds.
	Cores = 2
	// BusyCores is for a lab that is loaded, and whose clients' stalls are judged.
	BusyCores = 4
)

var (
	holders sync.Map   // the tests of this process that have cores, by name
	waiting sync.Mutex // hundreds of a process's tests may wait, and one is enough to stand in the queue
)

// takeCores waits for n cores. A test takes them only once, however many labs it and its subtests start;
// otherwise it could wait for itself. Only lab/suite, which gives a test a process, also confines it to its cores.
func takeCores(t testing.TB, n int) {
	t.Helper()
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, held := holders.Load(name); held {
			return
		}
	}
	waiting.Lock()
	defer waiting.Unlock()
	hold, err := corelock.Take(t.Context(), n)
	if err != nil {
		t.Fatal(err)
	}
	holders.Store(t.Name(), true)
	t.Cleanup(func() {
		holders.Delete(t.Name())
		hold.Release()
	})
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
