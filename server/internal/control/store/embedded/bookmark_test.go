package embedded

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestABookmarkShowsALogThatLacksOneWrite(t *testing.T) {
	usual := wal.SegmentSizeBytes
	t.Cleanup(func() { wal.SegmentSizeBytes = usual })
	wal.SegmentSizeBytes = 16 << 10
	authority, err := pki.NewAuthority()
	succeed(t, err)
	server := storetest.Start(t, authority)
	id, err := pki.Load(server.Certs)
	succeed(t, err)
	client, err := store.Dial(storetest.Endpoint, id, server.Dial)
	succeed(t, err)
	defer client.Close()
	b := &bookmark{path: filepath.Join(t.TempDir(), "bookmark"), disk: disk(server.Dir)}
	if succeed(t, b.advance()); b.holds() {
		t.Fatal("it vouches for a log that was never known to be good")
	}
	succeed(t, b.keep())
	for n := range 20 { // through several segments, and every padding
		old := &bookmark{path: b.path, disk: disk(t.TempDir())}
		segments, _ := filepath.Glob(b.disk.path(logDir + "/*.wal"))
		succeed(t, os.MkdirAll(old.disk.path(logDir), 0o700))
		for _, segment := range segments {
			text, err := os.ReadFile(segment)
			succeed(t, err)
			succeed(t, os.WriteFile(old.disk.path(logDir+"/"+filepath.Base(segment)), text, 0o600))
		}
		_, err := client.Put(t.Context(), "key", strings.Repeat("\x00", 2000+n))
		succeed(t, err)
		if succeed(t, b.advance()); !b.holds() || old.holds() {
			t.Fatalf("after write %d it holds for the log: %t, and for the one before: %t", n, b.holds(), old.holds())
		}
	}
	succeed(t, b.forget())
}
