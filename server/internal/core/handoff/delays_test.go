package handoff

import (
	"testing"
	"time"
)

// drainUntilEnded returns when a drain gave theFlow's handshake up, and how often it had the SYN-ACK repeated.
func drainUntilEnded(n *Node) (now time.Duration, repeats int) {
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	for now = sweepInterval; now < time.Minute; now += sweepInterval {
		if now%time.Second == 0 {
			recallAll(n, now)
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
	if ended, repeats := drainUntilEnded(n); ended != handshakeTimeout || repeats != 9 {
		t.Errorf("it was given up at %v, after %d repeats", ended, repeats)
	}
	n, b := owner()
	for i := range maxAskedAgain {
		n.become(b.add(nthFlow(1000+i)), handshaking)
	}
	if _, repeats := drainUntilEnded(n); repeats > 0 {
		t.Errorf("a flood was answered %d times more", repeats)
	}
}
