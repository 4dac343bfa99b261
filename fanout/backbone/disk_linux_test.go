package backbone_test

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestTheLogResumesOnceItsDiskHasRoom(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=8m"); err != nil {
		t.Skip("a small disk needs root:", err)
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH) //nolint:errcheck // the directory's removal would fail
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
