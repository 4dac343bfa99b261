package relayws

import (
	"errors"
	"math"
	"os"
	"testing"
	"time"
)

// blockPong has a pong wait for its client.
func blockPong(t *testing.T, deadline time.Time) *pair {
	p := newPair(t, Config{})
	must(t, p.server.SetWriteDeadline(deadline))
	p.wire.SetWindow(0)
	send(t, p.client, clientFrame(opPing, true, "there?"), clientFrame(opText, true, ""))
	p.expectMessage(t, Text, "")
	must(t, p.wire.AwaitBlockedWrite())
	return p
}

func TestAPongThatWaitsForASlowClientBreaksNothing(t *testing.T) {
	t.Parallel()
	p := blockPong(t, time.Now())
	time.Sleep(11 * time.Second) // the client's pause
	must(t, p.client.SetDeadline(time.Now().Add(time.Minute)))
	p.wire.SetWindow(math.MaxInt)
	must(t, p.server.SetWriteDeadline(time.Time{}))
	must(t, p.server.WriteMessage(Text, []byte("next")))
	p.expectFrame(t, opPong, "there?")
	p.expectFrame(t, opText, "next")
}

func TestAWriteBehindAPongHasItsDeadline(t *testing.T) {
	p := blockPong(t, time.Now())
	if err := p.server.WriteMessage(Text, nil); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
}
