package memofile_test

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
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
