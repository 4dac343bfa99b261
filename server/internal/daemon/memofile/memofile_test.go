package memofile_test

import (
	"bytes"
	"log/slog"
	"net/netip"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/daemon/memofile"
)

func TestAMemoryIsRecalledOnlyIfItIsWholeAndOfThisFleet(t *testing.T) {
	path := t.TempDir() + "/memo.json"
	f := memofile.At(path, slog.New(slog.DiscardHandler))
	f.Save(store.Memory{Generation: "<first>", Revision: 7})
	f.Flush(t.Context())
	var booted store.Memory
	if m, found := f.LastBoot(booted); !found || m.Revision != 7 {
		t.Fatalf("it recalled %+v", m)
	}
	other := booted
	other.Layout.HashKey[0]++
	if _, found := f.LastBoot(other); found {
		t.Error("it was recalled in another fleet")
	}
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, bytes.Replace(text, []byte("first"), []byte("girst"), 1), 0o600); err != nil {
		t.Fatal(err)
	} else if _, found := f.LastBoot(booted); found {
		t.Error("it was recalled with a flipped bit")
	}
}

func TestOnlyRevocationsAreRecalledInANewFleetWithTheSameVIP(t *testing.T) {
	f := memofile.At(t.TempDir()+"/memo.json", slog.New(slog.DiscardHandler))
	var last, booted store.Memory
	last.Generation, last.Layout.VIPs = "first", []netip.Addr{netip.MustParseAddr("192.0.2.1")}
	last.Members = fleet.Members{Balancing: true, Revoked: fleet.Revocations{{Holder: "alice"}}}
	f.Save(last)
	f.Flush(t.Context())
	booted.Layout.HashKey[0], booted.Layout.VIPs = 1, last.Layout.VIPs
	if m, found := f.LastBoot(booted); !found || len(m.Members.Revoked) != 1 || m.Members.Balancing || m.Generation != "" {
		t.Errorf("it recalled %+v", m)
	}
	booted.Layout.VIPs = []netip.Addr{netip.MustParseAddr("192.0.2.2")}
	if _, found := f.LastBoot(booted); found {
		t.Error("it would revoke another fleet's alice")
	}
}
