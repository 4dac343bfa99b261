package e2e

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func serving(handle func(relay.Conn)) func(relay.Listener) {
	return func(ln relay.Listener) { _ = relay.Serve(ln, handle) }
}

// badReleases each end every connection that moves to them.
var badReleases = map[string]func(relay.Listener){
	"closes late":          serving(func(relay.Conn) { time.Sleep(1500 * time.Millisecond) }),
	"waits, and closes":    serving(func(c relay.Conn) { c.Moving(); time.Sleep(1500 * time.Millisecond) }),
	"says goodbye":         serving(func(c relay.Conn) { _, _ = io.WriteString(c, "ERR unknown session\n") }),
	"reads, and then ends": serving(func(c relay.Conn) { _, _ = c.Read(make([]byte, 2)); time.Sleep(200 * time.Millisecond) }),
	"closes, and then fails": func(ln relay.Listener) {
		ln.CheckState(func([]byte) error { return nil })
		_ = relay.ServeParked(ln, func(c relay.Conn) (relay.Handler, error) {
			return nil, errors.Join(c.Close(), errors.New("no such session"))
		})
	},
}

func TestNoWayOfMovingHidesABadReleaseOrFeedsIt(t *testing.T) {
	const total = 400
	f := startOnOne(t)
	old := f.listenOn("gw1", answerLines(repeat))
	clients := f.talk(total, "", "x\n")
	lost := 0
	expectFewLost := func(how, release string) {
		t.Helper()
		now := clients.lost(t)
		if now == lost || now-lost > 2*16 {
			t.Errorf("%s to a release that %s cut %d clients off", how, release, now-lost)
		}
		lost = now
	}
	for name, release := range badReleases {
		bad := f.listenOn("gw2", release)
		for _, command := range []string{"drain gw1", "move --from gw1 --count 200"} {
			f.fails(1, words(command), "as they arrived on gw2")
			expectFewLost(command, name)
			f.MustRelay("undrain", "gw1")
		}
		check(t, bad.Close())
	}

	f.listenOn("gw2", badReleases["says goodbye"])
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if err := old.Retire(ctx); err == nil || !strings.Contains(err.Error(), "their clients were cut off") {
		t.Errorf("Retire returned %v", err)
	}
	expectFewLost("a loan", "says goodbye")
}

func TestALoanReturnsToABadReleaseOnlyOnceItIsReplaced(t *testing.T) {
	const total = 400
	f := startOnOne(t)
	old := f.listenOn("gw1", answerLines(repeat))
	f.listenOn("gw2", answerLines(repeat))
	clients := f.talk(total, "", "x\n")
	buckets := f.gateway("gw1").Buckets
	check(t, old.Retire(t.Context()))
	clients.expectNoLoss(t)

	bad := f.listenOn("gw1", closesWhatArrives)
	abandoned := func() uint64 { return f.gateway("gw1").Counters["connections_abandoned"] }
	eventually(t, "the loan began to return", func() bool { return abandoned() > 0 })
	time.Sleep(5 * time.Second) // the lender asks again each second
	lost := clients.lost(t)
	if lost > 16 {
		t.Errorf("%d clients were cut off", lost)
	}

	check(t, bad.Close())
	eventually(t, "the bad worker left", func() bool { return f.gateway("gw1").Listeners < f.gateway("gw2").Listeners })
	f.listenOn("gw1", answerLines(repeat))
	eventually(t, "the loan returned", func() bool { return f.gateway("gw1").Buckets == buckets })
	if now := clients.lost(t); now > lost {
		t.Errorf("%d more clients were cut off", now-lost)
	}
}

func TestAServerThatEndsItsConnectionsSoonIsDrainedAllTheSame(t *testing.T) {
	f := startOnOne(t)
	for _, gateway := range []string{"gw1", "gw2"} {
		f.listenOn(gateway, answerLines(func(c relay.Conn, line []byte) { _, _ = c.Write(line); _ = c.CloseWrite() }))
	}
	service := netip.AddrPortFrom(f.MustStatus().VIP4, appPort)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range 100 {
		running.Go(func() {
			for ctx.Err() == nil {
				c := crowd.Dial(t, f.Fleet, service)
				time.Sleep(time.Duration(200+5*i) * time.Millisecond)
				_, _ = io.WriteString(c, "x\n")
				if answer, err := io.ReadAll(c); string(answer) != "x\n" {
					t.Errorf("a client got %q, %v", answer, err)
				}
				c.Close()
			}
		})
	}
	eventually(t, "the clients came", func() bool { return f.gateway("gw1").Connections >= 50 })
	for _, gateway := range []string{"gw1", "gw2", "gw1"} {
		f.MustRelay("drain", gateway)
		f.MustRelay("undrain", gateway)
	}
}

func TestClosedConnectionsDoNotVouchForABadRelease(t *testing.T) {
	f := startOnOne(t)
	f.listenOn("gw1", answerLines(repeat))
	clients := f.talk(400, "", "x\n")
	f.listenOn("gw2", badReleases["reads, and then ends"])
	f.fails(1, words("drain gw1"), "as they arrived on gw2")
	f.MustRelay("undrain", "gw1")
	before := clients.lost(t)

	// Their clients have not closed, so they come back with their buckets, which are the first to leave again.
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	f.fails(1, words("drain gw1"), "as they arrived on gw2")
	if lost := clients.lost(t) - before; lost > 2*16 {
		t.Errorf("the second drain cut %d clients off", lost)
	}
}
