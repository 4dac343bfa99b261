package backbone

import (
	"net/netip"
	"testing"
)

// Only a lab with loop devices can drop unsynced writes. This much is checked everywhere.
func TestTheLogSyncsEachMessage(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // for its note
	in, err := (&Server{addr: netip.MustParseAddrPort("127.0.0.1:0"), dataDir: t.TempDir(), retention: 1 << 20}).start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer in.close()
	if !in.nats.JetStreamConfig().SyncAlways {
		t.Error("NATS confirms a message before it is on disk")
	}
}
