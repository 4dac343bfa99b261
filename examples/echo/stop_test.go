package main

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/relaytest"
)

func TestALoneWorkerExitsOnceItOwesNothing(t *testing.T) {
	log, stderr, err := os.Pipe()
	check(t, err)
	defer log.Close()
	defer stderr.Close()
	f, cmd := relaytest.New(t), exec.Command(os.Args[0], "-listen", "127.0.0.1:0")
	cmd.Stderr = stderr
	lone := f.Start(cmd)
	idle, slow := f.Dial(lone), f.Dial(lone)
	sent := stuff(t, slow)
	check(t, lone.Process.Signal(syscall.SIGTERM))
	check(t, log.SetReadDeadline(time.Now().Add(3*time.Minute)))
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "connections remain"); {
		if !lines.Scan() {
			t.Fatal("it never gave up on other workers")
		}
	}
	expectAll(t, idle, nil)
	expectAll(t, slow, sent)
	check(t, lone.Wait())
}
