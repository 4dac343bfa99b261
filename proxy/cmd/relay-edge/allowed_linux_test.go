package main

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/proxy/edge"
)

// startAgent starts one that gives each first message this answer.
func startAgent(t *testing.T, answer func(*workerlink.Check) *workerlink.Message) *net.UnixListener {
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
	return ln
}

func allowOnly(port string) func(*workerlink.Check) *workerlink.Message {
	return func(c *workerlink.Check) *workerlink.Message {
		forbidden := slices.DeleteFunc(c.Backends, func(addr string) bool { return strings.HasSuffix(addr, port) })
		return &workerlink.Message{Body: &workerlink.Message_Checked{Checked: &workerlink.Checked{Forbidden: forbidden}}}
	}
}

func TestWhatABackendThatIsNotAllowedPrevents(t *testing.T) {
	startAgent(t, allowOnly(":80"))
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

func argsFor(backend string) []string {
	return []string{"--listen", "127.0.0.1:443", "--backend", backend, "--check-interval", "0s"}
}

// serving returns a process whose listener has no agent, and a port of the kernel's choice.
func serving(t *testing.T, args []string) *process {
	p := newProcess(edge.New(func(network, _ string) (relay.Listener, error) {
		return relay.ListenConfig{Agent: t.TempDir() + "/none"}.Listen(network, "127.0.0.1:0")
	}))
	t.Cleanup(func() { _ = p.edge.Stop(t.Context()) })
	check(t, p.reloadWith(args))
	return p
}

func TestWhileTheAgentIsAwayAReloadTakesNoNewAddress(t *testing.T) {
	for _, removesItsSocket := range []bool{true, false} {
		agent := startAgent(t, allowOnly(":80"))
		p := serving(t, argsFor("127.0.0.5:80"))
		agent.SetUnlinkOnClose(removesItsSocket)
		check(t, agent.Close())
		check(t, p.reloadWith(argsFor("127.0.0.5:80")))
		if err := p.reloadWith(argsFor("127.0.0.5:81")); !errors.Is(err, errUnchecked) {
			t.Errorf("the reload says %v", err)
		}
		if _, err := loadToStart(append(argsFor("127.0.0.5:81"), "--check")); !removesItsSocket && !errors.Is(err, errUnchecked) {
			t.Errorf("the check says %v", err)
		}
		_, err := loadToStart(argsFor("127.0.0.5:81"))
		check(t, err)
	}
}

func TestABackendInUseIsFoundToBeForbidden(t *testing.T) {
	startAgent(t, allowOnly(":80"))
	p := serving(t, argsFor("127.0.0.5:80"))
	startAgent(t, allowOnly(":81"))
	go p.asker.keepAsking(t.Context())
	for began := time.Now(); !p.edge.Backends()[0].IsForbidden(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is still taken to be allowed")
		}
	}
}
