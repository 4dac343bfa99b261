package layer

import (
	"errors"
	"testing"
	"time"
)

// A laggard has held up a drain for a second more at each look.
type laggard struct {
	Foreign
	heldUp    time.Duration
	delivered func(heldUp time.Duration) uint64
}

func (c *laggard) HeldUp() time.Duration { c.heldUp += time.Second; return c.heldUp }
func (c *laggard) Delivered() uint64     { return c.delivered(c.heldUp) }

func TestAHandshakeThatGetsFurtherEarnsTimeButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		delivered func(time.Duration) uint64
		want      time.Duration
	}{
		"stalled":  {func(time.Duration) uint64 { return 0 }, grace},
		"one step": {func(d time.Duration) uint64 { return uint64(min(d/(4*time.Second), 1)) }, 4*time.Second + grace},
		"endless":  {func(d time.Duration) uint64 { return uint64(d) }, maxEarned + grace},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &listener{protocol: Protocol{Timeout: time.Hour}, stall: time.Hour, closing: t.Context()}
			conn := &laggard{delivered: c.delivered}
			if err := l.await(conn, new(Tab), nil, nil, nil); !errors.Is(err, errInTheWay) || conn.heldUp != c.want {
				t.Errorf("after %v: %v", conn.heldUp, err)
			}
		})
	}
}

// An awaited connection has held up a drain for a minute more at each look. After the second, that drain's time is up.
type awaited struct {
	Foreign
	heldUp  time.Duration
	overdue chan struct{}
}

func (*awaited) Awaited() bool { return true }

func (c *awaited) HeldUp() time.Duration {
	if c.heldUp += time.Minute; c.heldUp == 2*time.Minute {
		c.overdue <- struct{}{}
	}
	return c.heldUp
}

func TestADrainEndsAHandshakeOnlyWhenItSaysSo(t *testing.T) {
	t.Parallel()
	l := &listener{protocol: Protocol{Timeout: time.Hour}, stall: time.Hour, closing: t.Context()}
	conn := &awaited{overdue: make(chan struct{}, 1)}
	if err := l.await(conn, new(Tab), nil, conn.overdue, nil); !errors.Is(err, errOverdue) {
		t.Errorf("after %v: %v", conn.heldUp, err)
	}
}
