package embedded

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// If every gateway and front has rebooted, data that is set aside may be the last that knows the fleet.
// So a member keeps what a daemon would remember, and offers that to a store that stays empty.

const salvageFile = "salvage.json"

// daemonsFirst leaves an empty store to the daemons, whose memories are fresher.
const daemonsFirst = 5 * time.Second

// salvage comes before discard, with etcd stopped.
func (d disk) salvage() error {
	if !d.usable() {
		return nil
	}
	kvs, err := d.keys()
	if err != nil {
		return err
	}
	s, err := store.SalvageFrom(kvs)
	if errors.Is(err, store.ErrNoFleet) {
		return nil
	} else if err != nil {
		return err
	}
	f, err := os.OpenFile(d.path(salvageFile+".new"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(s), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), d.path(salvageFile))
}

// keys returns the last value of each, in order.
func (d disk) keys() (kvs []*mvccpb.KeyValue, err error) {
	// The file may be a torn copy, and then bbolt panics, or reads past its end.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the database is damaged: %v", cause)
		}
	}()
	db, err := bbolt.Open(d.path("member/snap/db"), 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	last := map[string]*mvccpb.KeyValue{}
	err = db.View(func(tx *bbolt.Tx) error {
		history := tx.Bucket([]byte("key"))
		if history == nil {
			return nil
		}
		return history.ForEach(func(revision, value []byte) error {
			kv := new(mvccpb.KeyValue)
			err := proto.Unmarshal(value, kv)
			if last[string(kv.Key)] = kv; mvcc.IsTombstone(revision) {
				delete(last, string(kv.Key))
			}
			return err
		})
	})
	for _, key := range slices.Sorted(maps.Keys(last)) {
		kvs = append(kvs, last[key])
	}
	return kvs, err
}

// offerSalvage runs beside etcd, until the store holds a fleet or ctx ends.
func (m *member) offerSalvage(ctx context.Context) {
	var salvage store.Salvage
	if text, err := os.ReadFile(m.disk.path(salvageFile)); err != nil || json.Unmarshal(text, &salvage) != nil {
		return
	}
	var endpoints []string
	for _, addr := range m.Members {
		endpoints = append(endpoints, addr.String())
	}
	s, err := store.Connect(endpoints, m.identity.Client, nil)
	if err != nil {
		return
	}
	defer s.Close()
	var emptyAt time.Time
	var offering bool // once it has begun it must finish, or the fleet would have no gateways
	err = store.Retry(ctx, func() error {
		if !offering {
			if _, err := s.Layout(ctx); !errors.Is(err, store.ErrNoFleet) {
				return err
			} else if emptyAt.IsZero() {
				emptyAt = time.Now()
			}
			if offering = time.Since(emptyAt) > daemonsFirst; !offering {
				return store.ErrNoFleet
			}
			m.Log.Warn("no daemon has restored the store, so this member does, from the data that it set aside; check which hosts are drained")
		}
		_, err := s.Remind(ctx, salvage.Memory, func() steering.Epoch { return salvage.Highest })
		if errors.Is(err, store.ErrOtherFleet) {
			return nil
		}
		return err
	})
	if err == nil {
		_ = os.Remove(m.disk.path(salvageFile)) // or the next start will
	}
}
