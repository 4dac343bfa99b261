package agent

import (
	"sync/atomic"

	"github.com/tidewater/relay/server/internal/core/version"
)

// An oldFleet knows whether the fleet may still go back to agents that know of no socket that is lent in place. A nil one never may.
type oldFleet struct {
	versions func() version.Fleet
	raised   atomic.Bool // versions only rise
}

func (f *oldFleet) lasts() bool {
	if f == nil || f.raised.Load() {
		return false
	}
	if f.versions().Wire < version.WireWithInPlace {
		return true
	}
	f.raised.Store(true)
	return false
}
