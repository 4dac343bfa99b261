package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSnapshotsLeaveClientsATurnOnlyOnALinkThatTheyFill(t *testing.T) {
	for _, full := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := &sharingConn{all: &outgoing{}}
			var rested, held, longest time.Duration
			for range 1000 {
				began := time.Now()
				if c.awaitTurn(full); time.Since(began) > 0 {
					rested, held = rested+time.Since(began), 0
				}
				time.Sleep(time.Millisecond) // the write
				held += time.Millisecond
				longest = max(longest, held)
			}
			if !full && rested > 0 || full && (longest > 50*time.Millisecond || rested > time.Second/2) {
				t.Errorf("full %t: in a second of writing it rested for %v, and kept the link for up to %v", full, rested, longest)
			}
		})
	}
}
