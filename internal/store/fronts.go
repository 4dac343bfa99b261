package store

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/internal/fleet"
)

// AddFront registers a front. It must do so before it reads any claim, so that
// a barrier either waits for it or was written before it read.
func (s *Store) AddFront(ctx context.Context, f fleet.Front) error {
	_, err := s.txn(ctx, nil, putJSON(frontsPrefix+f.Name, f))
	return err
}

// ReportProgress says that a front steers by everything up to revision.
func (s *Store) ReportProgress(ctx context.Context, front string, revision int64) error {
	_, err := s.txn(ctx, nil, clientv3.OpPut(progressPrefix+front, strconv.FormatInt(revision, 10)))
	return err
}

// SetBarrier asks every front to report when it has applied the revision returned.
func (s *Store) SetBarrier(ctx context.Context) (revision int64, err error) {
	resp, err := s.txn(ctx, nil, putBarrier())
	if err != nil {
		return 0, err
	}
	return resp.Header.Revision, nil
}

func putBarrier() clientv3.Op { return clientv3.OpPut(barrierKey, "set") }

// AwaitFronts returns once every front that can carry packets has applied all
// that was stored before the call.
func (s *Store) AwaitFronts(ctx context.Context) error {
	var barrier int64
	err := Retry(ctx, func() (err error) {
		barrier, err = s.SetBarrier(ctx)
		return err
	})
	for pause := 2 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 100*time.Millisecond) {
		time.Sleep(pause)
		behind, readErr := s.frontsBehind(ctx, barrier)
		switch {
		case readErr == nil && len(behind) == 0:
			return nil
		case readErr == nil:
			err = fmt.Errorf("these fronts may still steer by old claims: %s", strings.Join(behind, ", "))
		case err == nil || ctx.Err() == nil:
			err = readErr
		}
	}
	if err == nil {
		err = ctx.Err()
	}
	return err
}

func (s *Store) frontsBehind(ctx context.Context, revision int64) ([]string, error) {
	resp, err := s.txn(ctx, nil, getPrefix(frontsPrefix), getPrefix(progressPrefix), getPrefix(evictedPrefix))
	if err != nil {
		return nil, err
	}
	done := map[string]bool{}
	for _, kv := range results(resp, 1) {
		applied, _ := strconv.ParseInt(string(kv.Value), 10, 64)
		done[strings.TrimPrefix(string(kv.Key), progressPrefix)] = applied >= revision
	}
	for _, kv := range results(resp, 2) {
		done[strings.TrimPrefix(string(kv.Key), evictedPrefix)] = true
	}
	var behind []string
	for _, kv := range results(resp, 0) {
		if name := strings.TrimPrefix(string(kv.Key), frontsPrefix); !done[name] {
			behind = append(behind, name)
		}
	}
	return behind, nil
}
