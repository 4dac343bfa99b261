package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A new agent finds a straggler with no socket, and must suppose that a client has its cookie. In a drain, a tuple's handshakes share one allowance.
func TestAHandshakeThatARestartOnlySupposesTakesNoTimeFromTheNext(t *testing.T) {
	const restart, syn = time.Minute, time.Minute + 9*time.Second
	for _, cookie := range []bool{true, false} {
		for found, want := range map[KernelState]time.Duration{NoSocket: syn + handshakeTimeout, HalfOpen: restart + handshakeTimeout} {
			old, b := owner()
			old.forward(b, there.Addr, 6)
			left := Leftovers{
				Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
				Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}},
			}
			if found != NoSocket {
				left.Sockets = []Observation{{Flow: theFlow, State: found}}
			}
			n, _ := Recover(Config{Self: old.self, Layout: old.layout}, restart, left)
			n.Step(restart, Admission{Draining: true, Limited: true})
			for now := restart; now <= syn+5*time.Second; now += time.Second {
				n.Step(now, from(there, 0, Recall{b.claim()}))
				if now >= syn { // repeats buy nothing
					n.Step(now, Handshake{Flow: theFlow, Cookie: cookie, At: now})
				}
			}
			if e := n.bucket(b.id).entry(theFlow); e.until != want {
				t.Errorf("cookie = %t, found %v: it is waited for until %v, and not %v", cookie, found, e.until, want)
			}
		}
	}
}

// A new client's SYN can replace a half-open socket between two looks, and its answer is noted like a repeat.
func TestAHandshakeOnAHalfOpenTupleHasItsTimeIfItsBucketHadNotLeft(t *testing.T) {
	const syn = 15 * time.Second
	n, b := owner()
	n.Step(0, Admission{Draining: true, Limited: true})
	n.Step(0, Handshake{Flow: theFlow})
	n.Step(syn, Handshake{Flow: theFlow, At: syn})
	e := b.entry(theFlow)
	n.pin(e)
	n.forward(b, there.Addr, 6)
	b.heardUntil = time.Hour
	for now := syn; now <= syn+handshakeTimeout; now += time.Second {
		n.Step(now, Handshake{Flow: theFlow, At: now}) // these buy nothing
		if due := now == syn+handshakeTimeout; n.overdue(e) != due {
			t.Fatalf("%v after its SYN, overdue = %t", now-syn, !due)
		}
	}
}

// The SYN is the first thing to arrive when a cut heals.
func TestACookieThatFollowsACutInADrainHasItsTime(t *testing.T) {
	const healed = 14 * time.Second
	n, b := owner()
	n.Step(0, Admission{Draining: true, Limited: true})
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	e := b.entry(theFlow)
	n.pin(e)
	n.forward(b, there.Addr, 6)
	if n.Step(healed, Handshake{Flow: theFlow, Cookie: true, At: healed}); e.cookie != healed+handshakeTimeout {
		t.Errorf("it is waited for until %v", e.cookie)
	}
}

func TestEveryCookieOfAStragglerHasItsTimeIfNoDrainIsWaiting(t *testing.T) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	e := b.entry(theFlow)
	n.pin(e)
	n.forward(b, there.Addr, 6)
	b.heardUntil = time.Hour
	if n.Step(time.Second, Handshake{Flow: theFlow, Cookie: true}); e.cookie != time.Second+handshakeTimeout {
		t.Errorf("it is waited for until %v", e.cookie)
	}
}
