//go:build linux

package worker_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/relaytest"
)

// A crash loses any backlog. What a move took from a Write outlives an orderly exit: see orderly_test.go.
func TestAllThatACrashedWorkerHadWrittenIsDelivered(t *testing.T) {
	bug := testkit.KnownBug(t, "V13b")
	f := relaytest.New(t)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(cmd.Environ(), "RELAY_TEST_DOWNLOADS=1")
	worker := f.Start(cmd)
	client := f.Dial(worker)
	check(t, errors.Join(client.SetReadBuffer(128<<10), client.SetDeadline(inAMinute())))
	expect(t, client, []byte{0})
	f.Abort(worker) // which waits for its Close

	check(t, worker.Process.Kill())
	_ = worker.Wait()
	if n, err := io.Copy(io.Discard, client); n+1 < parkedSize {
		bug.Errorf("the client got %d bytes of %d", n+1, parkedSize)
		wantError(t, err, unix.ECONNRESET)
	}
}

// The library cannot tell such an exit from a crash.
func TestAParkedBacklogOutlivesAnExitWithTheListenerOpen(t *testing.T) {
	exitWithABacklog(t, "listener open")
}

// No later call may wait for it, since a conn's Close returns at once.
func TestABacklogFromAfterTheListenersCloseOutlivesAnExit(t *testing.T) {
	exitWithABacklog(t, "late backlog")
}

func exitWithABacklog(t *testing.T, how string) {
	bug := testkit.KnownBug(t, "V13b")
	_, worker, client, step := startLeaver(t, how)
	check(t, client.tcp.SetReadBuffer(128<<10))
	step()
	exited := background(worker.Wait)
	select {
	case err := <-exited:
		check(t, err)
	case <-time.After(10 * time.Second): // it waits for the client, as it should
	}
	if n, err := io.Copy(io.Discard, client); n < parkedSize {
		bug.Errorf("the client got %d bytes of %d", n, parkedSize)
		wantError(t, err, unix.ECONNRESET)
	}
}
