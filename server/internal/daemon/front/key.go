package front

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// keyLife is how long a front's key is of use to somebody who can no longer read the store.
const keyLife = time.Hour

// A keyring replaces the key that signs claims for this front: when its daemon starts, and then every [keyLife].
// The kernel takes both keys until the store has the new one, so the daemon may die at any point.
type keyring struct {
	mu     sync.Mutex
	madeAt time.Time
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
		k.madeAt = time.Now()
	}
	if stored == next && self.ClaimKey == next {
		return
	}
	if self.ClaimKey = next; s.SetClaimKey(ctx, self) == nil {
		_ = path.SettleClaimKey()
	}
}
