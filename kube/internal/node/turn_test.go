package node

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDaemonsTakeTurnsAndTheLastStandsIn(t *testing.T) {
	dir := t.TempDir()
	story := filepath.Join(dir, "story")
	if err := unix.Mkfifo(story, 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, err := os.OpenFile(story, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	_ = pipe.SetReadDeadline(time.Now().Add(time.Minute))
	lines := bufio.NewScanner(pipe)
	expect := func(all ...string) {
		t.Helper()
		for _, want := range all {
			if !lines.Scan() || lines.Text() != want {
				t.Fatalf("got %q, and not %q (%v)", lines.Text(), want, lines.Err())
			}
		}
	}
	const daemon = `trap 'echo $0 stops; exit' TERM; echo $0 runs; while :; do sleep 0.01; done`
	pod := func(name, script string, settled time.Duration) (remove context.CancelFunc, ended <-chan error) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error, 1)
		d := Daemon{Command: []string{"sh", "-c", "exec >$1; " + script, name, story}, Locks: dir + "/agent", Dir: t.TempDir(), Settled: settled}
		go func() { done <- d.TakeTurns(ctx) }()
		return cancel, done
	}

	removeOld, oldEnded := pod("old", daemon, 0)
	expect("old runs")
	_, brokenEnded := pod("broken", "echo $0 fails; exit 2", time.Hour)
	expect("old stops", "broken fails", "old runs")
	if <-brokenEnded == nil {
		t.Error("the kubelet would not hear that a daemon failed at its start")
	}

	removeNew, newEnded := pod("new", daemon, 0)
	expect("old stops", "new runs")
	if removeOld(); <-oldEnded != nil {
		t.Error("a pod that stood by did not end well")
	}
	removeNew()
	expect("new stops")
	if err := <-newEnded; err != nil {
		t.Error(err)
	}
}
