package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/edge"
)

func TestTheUnitsReloadFailsUnlessAllWasApplied(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/systemd/relay-edge@.service")
	check(t, err)
	script := regexp.MustCompile(`ExecReload=/bin/sh -e?c '(.*)'`).FindSubmatch(unit)[1]
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	t.Setenv("MAINPID", fmt.Sprint(os.Getpid()))
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	defer signal.Stop(reloads)
	defer func(was []string) { os.Args = was }(os.Args)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()
	p := newProcess(edge.New(func(network, _ string) (relay.Listener, error) {
		return relay.ListenConfig{Agent: t.TempDir() + "/none"}.Listen(network, "127.0.0.1:0")
	}))
	for _, metrics := range []string{"", taken.Addr().String(), ""} {
		os.Args = []string{"relay-edge", "--listen", "127.0.0.1:80", "--backend", "127.0.0.1:1", "--metrics", metrics}
		reload := exec.CommandContext(ctx, "/bin/sh", "-ec", string(script))
		check(t, reload.Start())
		select {
		case <-reloads:
			p.reload()
		case <-ctx.Done():
		}
		if err := reload.Wait(); (err == nil) != (metrics == "") || ctx.Err() != nil {
			t.Errorf("with metrics at %q, the reload ended with %v", metrics, err)
		}
	}
}
