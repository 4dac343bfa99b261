package labtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// owners has a file for each test's lab, which its process keeps locked.
const owners = "/run/relay-labtest"

var swept sync.Once

// own marks a lab as this process's until the test ends. The first call takes down the labs whose owners were killed.
func own(t testing.TB, name string) {
	t.Helper()
	if err := os.MkdirAll(owners, 0o755); err != nil {
		t.Fatal(err)
	}
	swept.Do(func() { sweep(t, owners) })
	mark, err := lockFile(filepath.Join(owners, name), unix.LOCK_EX)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disown(mark) })
}

func disown(mark *os.File) {
	os.Remove(mark.Name())
	mark.Close()
}

func sweep(t testing.TB, dir string) {
	marks, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range marks {
		mark, err := lockFile(path, unix.LOCK_EX|unix.LOCK_NB)
		if err != nil { // its owner is alive
			continue
		}
		if err := down(filepath.Base(path)); err != nil {
			t.Logf("take down the abandoned lab %s: %v", filepath.Base(path), err)
		}
		disown(mark)
	}
}

// watchOver takes the lab down if this process dies without cleaning up, as
// it does on a timeout or Ctrl-C. That closes the pipe that the shell reads.
func watchOver(t testing.TB, name string) {
	t.Helper()
	watcher := exec.Command("sh", "-c", `read _; exec "$0" lab down --name "$1"`, filepath.Join(BinDir(t), "relay"), name)
	watcher.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if _, err := watcher.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	if err := watcher.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = watcher.Process.Kill()
		_ = watcher.Wait()
	})
}
