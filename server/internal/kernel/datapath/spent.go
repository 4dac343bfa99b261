package datapath

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// spentCookies is the agent's side of bpf/handshake/spent.h.
type spentCookies struct {
	last     []atomic.Int64
	sweeping sync.RWMutex
	sweepAt  int64
}

// SpendCookie is for a connection that may leave. If it began with a SYN cookie, the kernel will not be shown that again.
func (g *Gate) SpendCookie(f steering.Flow) error {
	last := g.spent.last[0].Load()
	until := last + int64(cookieLife)
	if last == 0 || readClock(unix.CLOCK_MONOTONIC) >= until {
		return nil
	}
	g.spent.sweeping.RLock()
	defer g.spent.sweeping.RUnlock()
	if err := g.objects.SpentCookies.Put(keyOf(f.Key()), &until); err != nil {
		return fmt.Errorf("note its SYN cookie: %w", err)
	}
	return nil
}

func (g *Gate) sweepSpentCookies() (changed bool, _ error) {
	now := readClock(unix.CLOCK_MONOTONIC)
	if now < g.spent.sweepAt {
		return false, nil
	}
	g.spent.sweepAt = now + int64(cookieLife)
	var over []*flowTrieKey
	err := forEachInTrie(g.objects.SpentCookies, func(key steering.FlowKey, until int64) {
		if until <= now {
			over = append(over, keyOf(key))
		}
	})
	for i := 0; i < len(over) && err == nil; i++ {
		err = g.forgetSpentCookie(over[i], now)
	}
	return false, err
}

// forgetSpentCookie spares one that has just been noted again.
func (g *Gate) forgetSpentCookie(key *flowTrieKey, now int64) error {
	g.spent.sweeping.Lock()
	defer g.spent.sweeping.Unlock()
	var until int64
	if g.objects.SpentCookies.Lookup(key, &until) == nil && until > now {
		return nil
	}
	return deleteIfPresent(g.objects.SpentCookies, key)
}
