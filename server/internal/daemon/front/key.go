package front

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// keyLife is how long a front's key is of use to somebody who can no longer read the store.
const keyLife = time.Hour

// A keyring replaces the key that signs claims for this front: when its daemon starts, and then every [keyLife].
// The kernel takes both keys until another front remembers the new one, so the daemon may die, and the store be lost, at any point.
type keyring struct {
	mu     sync.Mutex
	madeAt time.Time

	barrier  store.Revision // set after the new key was stored
	storedAt time.Time
}

// tendKey takes the front's record as it was last read. Whatever fails is done by the next call.
func (f *front) tendKey(ctx context.Context, s *store.Store, self fleet.Front) {
	k, path := &f.keys, f.path
	k.mu.Lock()
	defer k.mu.Unlock()
	stored, next := path.ClaimKeys()
	if stored == next && time.Since(k.madeAt) > keyLife {
		rand.Read(next[:])
		if path.OfferClaimKey(next) != nil {
			return
		}
		k.madeAt, k.barrier, k.storedAt = time.Now(), store.Revision{}, time.Time{}
	}
	if stored == next && self.ClaimKey == next {
		return
	}
	hadKey := stored != [16]byte{}
	if self.ClaimKey != next || k.barrier == (store.Revision{}) {
		if self.ClaimKey, k.barrier = next, (store.Revision{}); s.SetClaimKey(ctx, self) != nil || stored == next {
			return
		}
		if hadKey {
			k.barrier, _ = s.SetBarrier(ctx)
		}
	}
	if !hadKey || k.isRemembered(ctx, s, f.Name) {
		_ = path.SettleClaimKey()
	}
}

// isRemembered gives up after [keyLife], or a front that is off would keep a leaked key good for ever.
func (k *keyring) isRemembered(ctx context.Context, s *store.Store, self string) bool {
	if k.storedAt.IsZero() {
		k.storedAt = time.Now()
	}
	if k.barrier == (store.Revision{}) {
		return false
	}
	passed, err := s.AnotherHasPassed(ctx, self, k.barrier)
	if errors.Is(err, store.ErrLost) {
		k.barrier = store.Revision{}
	}
	return passed || err == nil && time.Since(k.storedAt) > keyLife
}
