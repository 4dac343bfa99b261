package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/machine"
	"github.com/tidewater/relay/server/lab/wan"
)

const (
	maxLanes = 16

	// flushSlack is allowed, beyond the path's own delay, for it to empty.
	flushSlack = 100 * time.Millisecond
)

// The emulator runs on the router, so that faults on the client spare it.
func (l *Lab) wanSocket(n node) string { return filepath.Join(l.router.RunDir(), n.name) }

func (l *Lab) client(name string) (node, error) {
	n, err := l.node(name)
	if err == nil && n.role != Client {
		err = invalid("%s is a %s; only a client has a WAN", name, n.role)
	}
	return n, err
}

// SetWAN replaces the settings of the path to a client; zero settings clear
// it. No packet is lost by the change.
func (l *Lab) SetWAN(ctx context.Context, client string, s wan.Settings) (report wan.Report, err error) {
	if err := s.Check(); err != nil {
		return report, invalidError{err}
	}
	n, err := l.client(client)
	if err != nil {
		return report, err
	}
	err = l.withNode(ctx, n, func() error {
		if s == (wan.Settings{}) {
			report, err = l.clearWAN(ctx, n)
		} else {
			report, err = l.configureWAN(ctx, n, s)
		}
		return err
	})
	return report, err
}

func (l *Lab) configureWAN(ctx context.Context, n node, s wan.Settings) (wan.Report, error) {
	if err := l.ensureEmulator(ctx, n); err != nil {
		return wan.Report{}, err
	}
	report, err := wan.Configure(ctx, l.wanSocket(n), s)
	if err != nil {
		return report, err
	}
	return report, l.router.Divert(n.port, s.MTU)
}

// clearWAN takes the emulator out of the path once it is empty, so that new
// packets do not pass those in it. It stays running, to keep its counters.
func (l *Lab) clearWAN(ctx context.Context, n node) (wan.Report, error) {
	old, err := l.wanReport(ctx, n)
	if err != nil || old == nil {
		return wan.Report{}, err
	}
	report, err := wan.Configure(ctx, l.wanSocket(n), wan.Settings{})
	// Under heavy traffic it may never be seen empty.
	deadline := time.Now().Add(old.Settings.LongestDelay() + flushSlack)
	for err == nil && report.InFlight > 0 && time.Now().Before(deadline) {
		time.Sleep(time.Millisecond)
		report, err = wan.Inspect(ctx, l.wanSocket(n))
	}
	return report, errors.Join(err, l.router.Bypass(n.port))
}

// wanReport returns nil for a node that has no emulator.
func (l *Lab) wanReport(ctx context.Context, n node) (*wan.Report, error) {
	if n.role != Client {
		return nil, nil
	}
	report, err := wan.Inspect(ctx, l.wanSocket(n))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("ask the WAN emulator of %s: %w", n.name, err)
	}
	return &report, nil
}

func (l *Lab) ensureEmulator(ctx context.Context, n node) error {
	if report, err := l.wanReport(ctx, n); report != nil || err != nil {
		return err
	}
	child, err := l.router.Start(machine.Program{
		Role: n.port.DetourLink(), Path: l.bin("relay-lab"), Args: []string{"emulate", "--name", l.options.Name, n.name},
		// Each lane keeps its thread busy in system calls, and the collector needs room besides.
		Env: []string{fmt.Sprint("GOMAXPROCS=", lanes()+2)},
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, l.readyTimeout())
	defer cancel()
	return startup{child, func() error {
		_, err := wan.Inspect(ctx, l.wanSocket(n))
		return err
	}}.await(ctx)
}

func lanes() int { return min(maxLanes, max(1, runtime.NumCPU()/2)) }

// Emulate is the body of the process that SetWAN starts on the router.
func (l *Lab) Emulate(ctx context.Context, client string) error {
	n, err := l.client(client)
	if err != nil {
		return err
	}
	device := wan.Device{Client: n.port.Addrs(), Drops: func() (uint64, error) { return l.router.DetourDrops(n.port) }}
	if device.Queues, err = l.router.OpenDetour(n.port, lanes()); err != nil {
		return err
	}
	if err := os.RemoveAll(l.wanSocket(n)); err != nil {
		return err
	}
	control, err := net.Listen("unix", l.wanSocket(n))
	if err != nil {
		return err
	}
	defer control.Close()
	return wan.Run(ctx, device, control)
}
