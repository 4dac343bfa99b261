package agent

import (
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/daemon/memofile"
	"github.com/tidewater/relay/server/internal/daemon/orders"
)

// The sample is what 4c1246d1 kept in /var/lib/relay-host, on a gateway and front that an operator had drained.
func TestTheHostsStateOfAnEarlierReleaseOpensWhole(t *testing.T) {
	c := Config{StateDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	if err := os.CopyFS(c.StateDir, os.DirFS("testdata/4c1246d1")); err != nil {
		t.Fatal(err)
	}
	if got := recallKeptPorts(c, 1024).users; !maps.Equal(got, map[uint16]string{7000: "root", 7021: "root", 7022: "root"}) {
		t.Errorf("the ports are kept for %v", got)
	}
	for _, daemon := range []string{"agent", "front"} {
		node := orders.Node{Boot: "a later one", Mode: func() fleet.Mode { return fleet.Drained }}
		state, err := orders.Open(filepath.Join(c.StateDir, daemon+"-orders.json"), node, c.Log).Describe(t.Context(), &wire.Parties{})
		if by := wire.DecodeOrders(state.GetOrderedBy()); !slices.Equal(by, fleet.Orders{fleet.ByOperator}) {
			t.Errorf("the %s's drain was ordered by %v: %v", daemon, by, err)
		}

		path := filepath.Join(c.StateDir, daemon+"-memo.json")
		var booted store.Memory
		booted.Layout.HashKey = [16]byte{10, 177, 123, 122, 60, 36, 93, 173, 208, 138, 4, 86, 24, 20, 157, 150}
		memory, found := memofile.At(path, c.Log).LastBoot(booted)
		var sample struct{ Memory json.RawMessage }
		text, err := os.ReadFile(path)
		if err != nil || json.Unmarshal(text, &sample) != nil {
			t.Fatal("the sample cannot be read:", err)
		}
		if recalled, err := json.Marshal(memory); !found || string(recalled) != string(sample.Memory) {
			t.Errorf("the %s recalled %s of %s: %v", daemon, recalled, sample.Memory, err)
		}
	}
}
