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

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway or front that has rebooted founds no store. If all have, data that is set aside is the last that can.
// So a member keeps what a daemon would remember, and offers that to a store that stays empty.

const salvageFile = "salvage.json"

// daemonsFirst leaves an empty store to the daemons, whose memories are fresher.
const daemonsFirst = 5 * time.Second

var errUnkept = errors.New("this data may be the last that knows the fleet, and stays until that can be saved")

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
	text, err := json.Marshal(s)
	if err == nil {
		err = durable.Write(d.path(salvageFile), text, 0o600)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnkept, err)
	}
	return nil
}

// keys returns the last value of each, in order.
func (d disk) keys() (kvs []*mvccpb.KeyValue, err error) {
	last := map[string]*mvccpb.KeyValue{}
	err = d.view("key", func(history *bbolt.Bucket) error {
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

// view reads one of the database's buckets, if it has that.
func (d disk) view(bucket string, read func(*bbolt.Bucket) error) (err error) {
	// The file may be a torn copy, and then bbolt panics, or reads past its end.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the database is damaged: %v", cause)
		}
	}()
	db, err := bbolt.Open(d.path(databaseFile), 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if b := tx.Bucket([]byte(bucket)); b != nil {
			return read(b)
		}
		return nil
	})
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
	s, err := store.Connect(endpoints, m.identity, nil)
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
