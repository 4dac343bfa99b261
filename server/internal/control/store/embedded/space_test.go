package embedded

import (
	"context"
	"log/slog"
	"net/url"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tidewater/relay/server/internal/control/store"
)

func TestAFullMemberTakesWritesAgainOnceItsHistoryIsCompacted(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cfg := embed.NewConfig()
	cfg.Dir, cfg.LogLevel, cfg.UnsafeNoFsync, cfg.QuotaBackendBytes = t.TempDir(), "fatal", true, 4<<20
	cfg.ListenClientUrls, cfg.ListenPeerUrls = nil, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	etcd, err := embed.StartEtcd(cfg)
	must(etcd, err)
	defer etcd.Close()
	server := etcd.Server
	<-server.ReadyNotify()
	put := func() (*pb.PutResponse, error) {
		return server.Put(t.Context(), &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 100<<10)})
	}
	// The first alarms may be for free pages, which a defragmentation gives back.
	for n := 0; ; n++ {
		if _, _ = put(); n == 1000 {
			t.Fatal("it never filled up, or its alarm was always cleared")
		}
		server.Backend().ForceCommit()
		if alarms := server.Alarms(); len(alarms) > 0 {
			if clearAlarm(t.Context(), server, alarms[0]) != nil {
				break
			} else if size := server.Backend().Size(); size > 3<<20 {
				t.Fatalf("the alarm was cleared with no room, at %d bytes", size)
			}
		}
	}

	must(server.Compact(t.Context(), &pb.CompactionRequest{Revision: server.KV().Rev(), Physical: true}))
	var tending sync.WaitGroup
	defer tending.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tending.Go(func() { tendSpace(ctx, server, slog.New(slog.DiscardHandler)) })
	must(nil, store.Retry(ctx, func() error { _, err := put(); return err }))
}
