package handoff

import (
	"net/netip"
	"testing"
	"time"
)

// drainUntilEnded returns when a drain gave theFlow's handshake up, and how often it had the SYN-ACK repeated.
func drainUntilEnded(n *Node, everySecond func(now time.Duration)) (now time.Duration, repeats int) {
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	for now = sweepInterval; now < time.Minute; now += sweepInterval {
		if now%time.Second == 0 {
			recallAll(n, now)
			everySecond(now)
		}
		actions := step(n, now, HalfOpen, Tick{})
		if has[RepeatSynAck](actions) {
			repeats++
		}
		if has[Destroy](actions) {
			break
		}
	}
	return now, repeats
}

func TestADrainAsksAHalfOpenConnectionsClientEverySecond(t *testing.T) {
	n, _ := owner()
	if ended, repeats := drainUntilEnded(n, func(time.Duration) {}); ended != handshakeTimeout || repeats != 9 {
		t.Errorf("it was given up at %v, after %d repeats", ended, repeats)
	}
	n, b := owner()
	for i := range maxAskedAgain {
		n.become(b.add(nthFlow(1000+i)), handshaking)
	}
	if _, repeats := drainUntilEnded(n, func(time.Duration) {}); repeats > 0 {
		t.Errorf("a flood was answered %d times more", repeats)
	}
}

func TestADrainWaitsForAHandshakeWhileAFrontIsCut(t *testing.T) {
	for name, c := range map[string]struct {
		cut          netip.Addr
		heals, wants time.Duration
	}{
		"from the bucket's owner": {there.Addr, 14 * time.Second, 14*time.Second + ownerSilence},
		"from this gateway":       {here.Addr, 14 * time.Second, 14*time.Second + ownerSilence},
		"from another":            {elsewhere.Addr, 14 * time.Second, handshakeTimeout},
		"for good":                {there.Addr, time.Hour, handshakeTimeout + maxExcuse},
	} {
		n, _ := owner()
		ended, _ := drainUntilEnded(n, func(now time.Duration) {
			if now <= c.heals && n.DrainAwaitsHandshakes() {
				n.Step(now, CutFromAFront{[]netip.Addr{c.cut}})
			}
		})
		if ended != c.wants {
			t.Errorf("%s: it was given up at %v, want %v", name, ended, c.wants)
		}
	}
}
