package backbone_test

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// smallDisk returns a directory that has room for size bytes.
func smallDisk(t *testing.T, size string) string {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size="+size); err != nil {
		t.Skip("a small disk needs root:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) }) // the directory's removal would fail
	return dir
}

func TestABusyFiveMinutesDoNotFillTheDiskForGood(t *testing.T) {
	t.Parallel()
	addr := backbonetest.StartAt(t, anyPort, smallDisk(t, "32m"), 1<<20).Addr().String()
	client := backbone.NewClient(t.Context(), addr)
	head(t, client)
	for _, p := range numbered(1, 80) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		p.Payload = make([]byte, 500_000)
		_, err := client.Publish(ctx, p)
		if cancel(); err != nil && strings.Contains(err.Error(), "full of messages") {
			backbonetest.Age(t, addr, 1<<20)
			publish(t, client, p)
			return
		} else if err := client.Ping(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	t.Error("it has never said that it is full")
}

func TestTheLogStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	dir := smallDisk(t, "8m")
	log := backbonetest.StartAt(t, anyPort, dir, 1<<20)
	publish(t, backbone.NewClient(t.Context(), log.Addr().String()), numbered(1, 3)...)
	log.Close()
	if os.WriteFile(filepath.Join(dir, "pad"), make([]byte, 8<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	_, messages := follow(backbone.NewClient(t.Context(), backbonetest.StartAt(t, anyPort, dir, 1<<20).Addr().String()))
	wantNumbered(t, messages, 3)
}

func TestTheLogResumesOnceItsDiskHasRoom(t *testing.T) {
	t.Parallel()
	dir := smallDisk(t, "8m")
	log := backbonetest.StartAt(t, netip.AddrPortFrom(backbonetest.Host(), 0), filepath.Join(dir, "log"), 1<<24)
	defer log.Close()
	client := backbone.NewClient(t.Context(), log.Addr().String())
	subscriber := join(newHub(t, client))
	publish(t, client, numbered(1, 3)...)

	pad := filepath.Join(dir, "pad")
	if os.WriteFile(pad, make([]byte, 8<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	published := make(chan error, 1)
	go func() {
		_, err := client.Publish(ctx, numbered(4, 200)...)
		published <- err
	}()
	await(t, "the log to admit it", func() bool { return client.Ping(ctx) != nil })
	check(t, os.Remove(pad))
	check(t, <-published)
	check(t, client.Ping(ctx))
	wantMessages(t, subscriber, 1, 200)
}
