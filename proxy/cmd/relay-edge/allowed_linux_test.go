package main

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/workerlink"
)

// startAgent starts one that gives each first message this answer.
func startAgent(t *testing.T, answer func(*workerlink.Check) *workerlink.Message) {
	path := t.TempDir() + "/agent"
	t.Setenv("RELAY_AGENT", path)
	ln, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	check(t, err)
	t.Cleanup(func() { _ = ln.Close() })
	go func() {
		for c, err := ln.AcceptUnix(); err == nil; c, err = ln.AcceptUnix() {
			link := workerlink.New(c)
			m, _, _ := link.Receive()
			_ = link.Send(answer(m.GetCheck()), workerlink.NoFD)
			_ = link.Close()
		}
	}()
}

func TestWhatABackendThatIsNotAllowedPrevents(t *testing.T) {
	startAgent(t, func(c *workerlink.Check) *workerlink.Message {
		forbidden := slices.DeleteFunc(c.Backends, func(addr string) bool { return strings.HasSuffix(addr, ":80") })
		return &workerlink.Message{Body: &workerlink.Message_Checked{Checked: &workerlink.Checked{Forbidden: forbidden}}}
	})
	for backends, want := range map[string]struct{ passes, starts bool }{
		"10.0.0.5:80,[fd00::5]:80": {true, true},
		"10.0.0.5:80,10.0.0.5:81":  {false, true},
		"[fd00::5]:81":             {false, false},
		"localhost:81":             {false, false},
	} {
		args := []string{"--listen", ":443", "--backend", backends}
		if _, err := loadToStart(append(args, "--check")); (err == nil) != want.passes {
			t.Errorf("%s: the check says %v", backends, err)
		}
		if _, err := loadToStart(args); (err == nil) != want.starts {
			t.Errorf("%s: the start says %v", backends, err)
		}
	}
}

func TestAnAgentThatCannotSayForbidsNothing(t *testing.T) {
	startAgent(t, func(*workerlink.Check) *workerlink.Message {
		return &workerlink.Message{Body: &workerlink.Message_Rejected{Rejected: &workerlink.Rejected{}}}
	})
	_, err := loadToStart([]string{"--listen", ":443", "--backend", "10.0.0.5:81"})
	check(t, err)
}
