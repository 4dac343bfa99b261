package backbone_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestASecondLogIsRefusedTheFirstsDirectory(t *testing.T) {
	t.Parallel()
	s := &site{t: t, addr: netip.AddrPortFrom(backbonetest.Host(), 0), dir: t.TempDir()}
	s.start()
	defer func() { s.stop() }()
	subscriber := join(newHub(t, s.client()))
	publish(t, s.client(), numbered(1, 3)...)

	second, err := backbone.Start(t.Context(), netip.AddrPortFrom(backbonetest.Host(), 0), s.dir, 1<<24)
	if err == nil {
		second.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "another log is running in "+s.dir) {
		t.Fatalf("the second log got %v", err)
	}
	s.restart(func() {})
	publish(t, s.client(), numbered(4, 5)...)
	wantMessages(t, subscriber, 1, 5)
}

func TestALogThatFailedToStartLeavesItsDirectoryFree(t *testing.T) {
	t.Parallel()
	dir, taken := t.TempDir(), netip.MustParseAddrPort(backbonetest.Start(t, 1<<20))
	if _, err := backbone.Start(t.Context(), taken, dir, 1<<20, backbone.RequireSecret("sesame")); err == nil {
		t.Fatal("it listens at the address of another log")
	}
	backbonetest.StartAt(t, netip.AddrPortFrom(backbonetest.Host(), 0), dir, 1<<20)
}

func TestALogThatCannotTakeItsLockDoesNotStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "jetstream"), nil, 0o600)) // where the directory should be, which stops even root
	if _, err := backbone.Start(t.Context(), anyPort, dir, 1<<20); err == nil || !strings.Contains(err.Error(), "cannot lock "+dir) {
		t.Errorf("got %v", err)
	}
}

func TestASecondLogDoesNotStartAmongTheMessagesOfAnother(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	log := backbonetest.StartAt(t, anyPort, dir, 1<<20)
	publish(t, backbone.NewClient(t.Context(), log.Addr().String()), numbered(1, 3)...)
	if second, err := backbone.Start(t.Context(), anyPort, filepath.Join(dir, "jetstream"), 1<<20); err == nil {
		second.Close()
		t.Error("it has started")
	}
	log.Close()
	if last := head(t, backbone.NewClient(t.Context(), backbonetest.StartAt(t, anyPort, dir, 1<<20).Addr().String())); last != 3 {
		t.Errorf("the first has %d of its 3 messages", last)
	}
}
