package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// ErrLockedOut is why a gateway cannot be undrained or removed.
var ErrLockedOut error = reason.LockedOut.Because("a roll may be running its hook on it; wait for that roll, or if it was killed " +
	"or the store has lost it, run it again or end it with 'relay roll --abandon'")

// rollLost is what the daemons put back of a roll, after a loss. They do not know
// whom it had locked out, so that is every drained gateway, until a Save or an End.
const rollLost = "lost"

// putRollLost keeps the longest timeout, since a stale memory may have that of an earlier roll.
func putRollLost(timeout time.Duration) clientv3.Op {
	put := putRollTimeout(timeout)
	// A comparison with a value fails if there is none.
	longer := clientv3.Compare(clientv3.Value(rollTimeoutKey), ">", string(put.ValueBytes()))
	return clientv3.OpTxn(nil, []clientv3.Op{
		clientv3.OpTxn([]clientv3.Cmp{unchanged(rollingKey, 0)}, []clientv3.Op{clientv3.OpPut(rollingKey, rollLost)}, nil),
		clientv3.OpTxn([]clientv3.Cmp{longer}, nil, []clientv3.Op{put}),
	}, nil)
}

func putRollTimeout(timeout time.Duration) clientv3.Op {
	return clientv3.OpPut(rollTimeoutKey, fmt.Sprintf("%019d", timeout))
}

func rollTimeoutIn(kv *mvccpb.KeyValue) time.Duration {
	nanoseconds, _ := strconv.ParseInt(string(kv.Value), 10, 64) // a deletion has none
	return time.Duration(nanoseconds)
}

func rollLostIn(kvs []*mvccpb.KeyValue) bool {
	return slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		return string(kv.Key) == rollingKey && string(kv.Value) == rollLost
	})
}

// A RollHolder is the process that runs a roll.
type RollHolder struct {
	Who   string // for people
	Token string // for the store
	// Timeout is how long after its last write it has surely ended its hooks.
	Timeout time.Duration
}

// A RollLock is the lock as it was read. Every write by its holder changes Revision.
type RollLock struct {
	Holder   RollHolder // zero if there is none
	Revision Revision
	Lost     bool // a roll may be running that has yet to put its record back
	// LostTimeout is that roll's, if any daemon remembers it.
	LostTimeout time.Duration
}

// RollLock reads the lock.
func (s *Store) RollLock(ctx context.Context) (lock RollLock, err error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(rollLockKey), clientv3.OpGet(rollingKey), clientv3.OpGet(rollTimeoutKey))
	if err != nil {
		return lock, err
	}
	lock.Revision.Generation, lock.Lost = resp.generation, rollLostIn(results(resp, 1))
	if kvs := results(resp, 2); lock.Lost && len(kvs) > 0 {
		lock.LostTimeout = rollTimeoutIn(kvs[0])
	}
	for _, kv := range results(resp, 0) {
		lock.Revision.Number, err = kv.ModRevision, json.Unmarshal(kv.Value, &lock.Holder)
	}
	return lock, err
}

// A RollWriter is the right to change the roll's record. Each write fails with
// ErrConflict once somebody else has the lock.
type RollWriter struct {
	store *Store
	lock  clientv3.Op
}

// TakeRollLock takes a lock that is as it was seen: free, or silent for its
// holder's Timeout. So no hook is running, and the lockouts go.
func (s *Store) TakeRollLock(ctx context.Context, seen RollLock, self RollHolder) (*RollWriter, error) {
	w := &RollWriter{store: s.In(seen.Revision.Generation), lock: putJSON(rollLockKey, self)}
	ops := []clientv3.Op{w.lock, putRollTimeout(self.Timeout)}
	if seen.Holder != self { // else an earlier try did land
		ops = append(ops, deletePrefix(lockoutPrefix))
	}
	_, err := w.store.txn(ctx, []clientv3.Cmp{unchanged(rollLockKey, seen.Revision.Number)}, ops...)
	return w, err
}

func (w *RollWriter) held() clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(rollLockKey), "=", string(w.lock.ValueBytes()))
}

func (w *RollWriter) write(ctx context.Context, ops ...clientv3.Op) error {
	_, err := w.store.txn(ctx, []clientv3.Cmp{w.held()}, ops...)
	return err
}

// Renew shows that the holder is alive.
func (w *RollWriter) Renew(ctx context.Context) error { return w.write(ctx, w.lock) }

// Release frees the lock. Every hook must have ended.
func (w *RollWriter) Release(ctx context.Context) error {
	return w.write(ctx, clientv3.OpDelete(rollLockKey), deletePrefix(lockoutPrefix))
}

// End deletes the record. It leaves a mark, so that no daemon with a stale memory says that it was lost.
func (w *RollWriter) End(ctx context.Context) error {
	return w.write(ctx, clientv3.OpDelete(rollKey), clientv3.OpPut(rollingKey, ""), deletePrefix(turnsPrefix))
}

// Save writes the record over what is there, and locks the named gateways out.
func (w *RollWriter) Save(ctx context.Context, r fleet.Roll, lockedOut []string) error {
	var ops []clientv3.Op
	for _, name := range lockedOut {
		ops = append(ops, clientv3.OpPut(lockoutPrefix+name, ""))
	}
	for name, turn := range r.Turns {
		ops = append(ops, putJSON(turnsPrefix+name, turn))
	}
	for _, batch := range batches(append(ops, putJSON(rollKey, r), clientv3.OpPut(rollingKey, "yes"))) {
		if err := w.write(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}

// SetTurn stores a turn, or deletes it if it has no step.
func (w *RollWriter) SetTurn(ctx context.Context, gateway string, t fleet.Turn) error {
	op := putJSON(turnsPrefix+gateway, t)
	if t.Step == "" {
		op = clientv3.OpDelete(turnsPrefix + gateway)
	}
	return w.write(ctx, op)
}

// Lift ends a gateway's lockout.
func (w *RollWriter) Lift(ctx context.Context, gateway string) error {
	return w.write(ctx, clientv3.OpDelete(lockoutPrefix+gateway))
}

// LockOut is SetTurn for a gateway whose hook is about to run. It fails unless
// the gateway is vacant and its front drained, and it cannot be undrained until Lift or Release.
func (w *RollWriter) LockOut(ctx context.Context, name string, t fleet.Turn) (g fleet.Gateway, err error) {
	var conditions []clientv3.Cmp
	if !t.OnlyFront {
		if g, conditions, err = w.store.vacant(ctx, name); err != nil {
			return g, err
		}
	}
	if t.Front {
		all, err := w.store.Fronts(ctx)
		if err != nil {
			return g, err
		} else if f, _ := all.FrontNamed(name); f.Mode != fleet.Drained {
			return g, fmt.Errorf("%w: its front is %s", ErrInUse, f.Mode)
		}
		conditions = append(conditions, unchangedSince(frontsPrefix, all.Revision.Number))
	}
	t.Incarnation = g.Incarnation
	_, err = w.store.txn(ctx, append(conditions, w.held()), putJSON(turnsPrefix+name, t), clientv3.OpPut(lockoutPrefix+name, ""))
	return g, err
}

// Roll returns the record of the roll that has not ended. If there is none, it has no gateways.
func (s *Store) Roll(ctx context.Context) (fleet.Roll, error) {
	r := fleet.Roll{Turns: map[string]fleet.Turn{}}
	resp, err := s.txn(ctx, nil, clientv3.OpGet(rollKey), getPrefix(turnsPrefix))
	if err != nil || len(results(resp, 0)) == 0 {
		return r, err
	}
	if err := json.Unmarshal(results(resp, 0)[0].Value, &r); err != nil {
		return r, fmt.Errorf("%s: %w", rollKey, err)
	}
	for _, kv := range results(resp, 1) {
		var t fleet.Turn
		if err := json.Unmarshal(kv.Value, &t); err != nil {
			return r, fmt.Errorf("%s: %w", kv.Key, err)
		}
		r.Turns[strings.TrimPrefix(string(kv.Key), turnsPrefix)] = t
	}
	return r, nil
}

// checkLockout returns ErrLockedOut, or else a condition that keeps the answer true.
func (s *Store) checkLockout(ctx context.Context, gateway string) (clientv3.Cmp, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(lockoutPrefix+gateway), clientv3.OpGet(rollingKey))
	if err == nil && (len(results(resp, 0)) > 0 || rollLostIn(results(resp, 1))) {
		err = ErrLockedOut
	}
	return unchanged(lockoutPrefix+gateway, 0), err
}
