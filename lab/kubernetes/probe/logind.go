package main

import (
	"cmp"
	"io"
	"os"
	"time"

	"github.com/godbus/dbus/v5"
)

// logind announces a shutdown on a node's own bus when /run/shutdown-asked appears.
// Once the kubelet has released its lock, or had its time, it makes /run/shutdown-allowed.
func logind([]string) error {
	const (
		path     = "/org/freedesktop/login1"
		manager  = "org.freedesktop.login1.Manager"
		maxDelay = 85 * time.Second
	)
	bus, err := dbus.ConnectSystemBus()
	if err != nil {
		return err
	}
	released, lock, err := os.Pipe()
	if err != nil {
		return err
	}
	inhibit := func(_, _, _, _ string) (dbus.UnixFD, *dbus.Error) { return dbus.UnixFD(lock.Fd()), nil }
	inhibitDelay := func(_, _ string) (dbus.Variant, *dbus.Error) {
		return dbus.MakeVariant(uint64(maxDelay.Microseconds())), nil
	}
	if err := cmp.Or(
		bus.ExportMethodTable(map[string]any{"Inhibit": inhibit}, path, manager),
		bus.ExportMethodTable(map[string]any{"Get": inhibitDelay}, path, "org.freedesktop.DBus.Properties"),
	); err != nil {
		return err
	}
	if _, err := bus.RequestName("org.freedesktop.login1", 0); err != nil {
		return err
	}
	for _, err := os.Stat("/run/shutdown-asked"); err != nil; _, err = os.Stat("/run/shutdown-asked") {
		time.Sleep(50 * time.Millisecond)
	}
	if err := cmp.Or(lock.Close(), bus.Emit(path, manager+".PrepareForShutdown", true), released.SetReadDeadline(time.Now().Add(maxDelay))); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, released) // the power goes off either way
	return os.WriteFile("/run/shutdown-allowed", nil, 0o644)
}
