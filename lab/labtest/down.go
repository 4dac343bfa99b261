package labtest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/ops/labaccess"
	"github.com/tidewater/relay/server/lab"
)

// othersTurn is how long the kernel's lock on links is left free between two programs.
const othersTurn = 10 * time.Millisecond

// down takes a lab down without stalling the others. To detach a tcx program, the kernel holds the lock on
// every namespace's links for an RCU grace period. A lab that lets all of its programs go at once
// makes each netlink call on the host wait for all of them, so they go one at a time.
func down(name string) error {
	nodes := filepath.Join(labaccess.Root, name, "nodes", "*", "run")
	namespaces, _ := filepath.Glob(filepath.Join(nodes, "netns"))
	for _, path := range namespaces {
		if held, err := os.Open(path); err == nil { // else that node is off
			defer held.Close()
		}
	}
	var links []link.Link
	pins, _ := filepath.Glob(filepath.Join(nodes, "bpf", "*", "*"))
	for _, path := range pins {
		l, err := link.LoadPinnedLink(path, nil)
		if err != nil { // most pins are maps
			continue
		}
		if info, err := l.Info(); err == nil && info.Type == link.TCXType {
			links = append(links, l)
		} else {
			l.Close()
		}
	}
	err := lab.Down(name)
	for _, l := range links {
		err = errors.Join(err, detachInTurn(l), l.Close())
	}
	return err
}

func detachInTurn(l link.Link) error {
	turn, err := takeTurn()
	if err != nil {
		return err
	}
	defer turn.Close()
	defer time.Sleep(othersTurn)
	return l.Detach()
}

func takeTurn() (*os.File, error) {
	return lockFile(filepath.Join(os.TempDir(), "relay-labtest-detach.lock"), unix.LOCK_EX)
}

// Lull keeps other tests' labs from ending, and so new ones from starting, until its result is first called.
// That is for a few seconds in which a daemon must start quickly, and must end before the test does.
func Lull(t testing.TB) (end func()) {
	t.Helper()
	turn, err := takeTurn()
	if err != nil {
		t.Fatal(err)
	}
	return func() { turn.Close() }
}
