package roll

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/ops/roll/hook"
)

// MinLockTimeout leaves a hook its grace between the end of its permit and the end of the lock.
const MinLockTimeout = 5 * hook.Grace

// DefaultLockTimeout is also the least that is allowed to a roll whose lock the store has lost.
const DefaultLockTimeout = 20 * time.Second

const renewInterval = time.Second

// A holder renews the lock every second, and each renewal lets its hooks run
// for three quarters of the lock's timeout. So whoever has watched the lock go
// unrenewed for all of it knows that they have ended. No clocks are compared.
func permitFor(timeout time.Duration) time.Duration { return timeout * 3 / 4 }

func newHolder(timeout time.Duration) store.RollHolder {
	host, _ := os.Hostname()
	return store.RollHolder{Who: fmt.Sprintf("process %d on %s", os.Getpid(), host), Token: rand.Text(), Timeout: timeout}
}

// awaitLock returns the lock once it is free, or has lapsed.
func awaitLock(ctx context.Context, s *store.Store, self store.RollHolder, say func(string)) (store.RollLock, error) {
	first, err := readLock(ctx, s)
	if err != nil || isFree(first) || first.Holder == self {
		return first, err
	}
	last := cmp.Or(first.Holder, store.RollHolder{Who: "which the store has lost", Timeout: max(self.Timeout, first.LostTimeout, DefaultLockTimeout)})
	say(fmt.Sprintf("the last roll (%s) did not end; waiting up to %v to see whether it is alive", last.Who, last.Timeout))
	for begun := time.Now(); ; {
		lapsed := time.Since(begun) > last.Timeout
		switch lock, err := readLock(ctx, s); {
		case err != nil:
			return lock, err
		case lock.Revision.Generation != first.Revision.Generation:
			return lock, store.ErrLost
		case lock.Holder == (store.RollHolder{}) && lock.LostTimeout > last.Timeout: // a fresher memory has come
			last.Timeout = lock.LostTimeout
			say(fmt.Sprintf("its lock's timeout was %v; waiting for all of that", last.Timeout))
		case isFree(lock) || lock.Revision == first.Revision && lapsed:
			return lock, nil
		case lock.Holder != (store.RollHolder{}) && lock.Revision != first.Revision:
			return lock, anotherRoll(lock)
		case lock.Revision != first.Revision:
			return lock, store.ErrConflict
		}
		if err := sleep(ctx, renewInterval/4); err != nil {
			return first, err
		}
	}
}

func isFree(lock store.RollLock) bool { return lock.Holder == (store.RollHolder{}) && !lock.Lost }

var errAnotherRoll = errors.New("another roll is running")

func anotherRoll(lock store.RollLock) error {
	return fmt.Errorf("%w (%s); wait for it, or stop it first", errAnotherRoll, lock.Holder.Who)
}

func readLock(ctx context.Context, s *store.Store) (lock store.RollLock, err error) {
	err = persist(ctx, func() (err error) { lock, err = s.RollLock(ctx); return err })
	return lock, err
}

// storePatience outlasts an election, and the restoring of a store that was wiped.
const storePatience = 30 * time.Second

// persist repeats a request that may yet succeed.
func persist(ctx context.Context, request func() error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	_ = store.Retry(ctx, func() error {
		if err = request(); errors.Is(err, store.ErrInUse) || errors.Is(err, errAnotherRoll) {
			return nil
		}
		return err
	})
	return err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
