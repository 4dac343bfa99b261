package crash

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

var stdinClosed = sync.OnceValue(func() <-chan struct{} {
	closed := make(chan struct{})
	go func() { _, _ = io.Copy(io.Discard, os.Stdin); close(closed) }()
	return closed
})

// readWhenFree runs in a clerk.
func readWhenFree(c relay.Conn) {
	select {
	case <-c.Moving():
		_ = c.Handoff(nil)
	case <-stdinClosed():
		order, err := io.ReadAll(c)
		fmt.Printf("%s, failed: %v\n", order, err != nil)
	}
}

// A connection that has ended has no tuple by which a new agent could find it, and only a follow-up moves it.
func TestTheInputOfAClientThatHasResetIsReadOnceWhereverAnAgentDies(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		onTarget bool
		lose     sabotage.Step // by the target
		points   []sabotage.Point
	}{
		"source":         {false, "", []sabotage.Point{"before-commit", "after-commit", sabotage.Step("release").Amid()}},
		"target":         {true, "", []sabotage.Point{"before-vote", "after-vote", "after-activate", sabotage.Step("resume").Amid()}},
		"aborted target": {true, "vote", []sabotage.Point{"before-destroy", "before-release"}},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t, stuck)
			want := o.orderAndReset(3 * buckets)
			toSource, toTarget := sabotage.Order{Begin: "free"}, sabotage.Order{Begin: "ack", Lose: c.lose}
			crash := func(at sabotage.Point) bool {
				if c.onTarget {
					return o.crashInDrain(o.target, toTarget, at, o.source, toSource)
				}
				return o.crashInDrain(o.source, toSource, at, o.target, toTarget)
			}
			for _, at := range c.points {
				for try := 1; !crash(at); try++ {
					if try == tries {
						t.Fatalf("%s was never reached", at)
					}
				}
				if here, there := o.Gateway(o.source).Connections, o.Gateway(o.target).Connections; here != len(want) || there != 0 {
					t.Fatalf("after a crash %s, the gateways have %d and %d of %d connections", at, here, there, len(want))
				}
			}
			o.expectOnce(want)
		})
	}
}

// orderAndReset returns what the clerks should say. Every other client has sent a FIN first.
func (o *office) orderAndReset(clients int) (want []string) {
	conns, service := make([]*net.TCPConn, clients), netip.AddrPortFrom(o.MustStatus().VIP4, clerkPort)
	for i := range conns { // all first, so that no two have one port
		conns[i] = crowd.Dial(o.t, o.Fleet, service)
	}
	for i, conn := range conns {
		o.conn = conn
		order, finished := fmt.Sprint("order ", i), i%2 == 0
		if o.send(order); finished {
			o.finish()
			o.awaitAcknowledged()
		}
		o.reset()
		want = append(want, fmt.Sprintf("%s, failed: %v", order, !finished))
	}
	o.Eventually("a clerk had them all", func() bool { g := o.Gateway(o.source); return g.Connections-g.Unattended == clients })
	return want
}

func (o *office) expectOnce(want []string) {
	for _, c := range o.clerks {
		o.Check(c.stdin.Close())
	}
	var got []string
	o.Eventually("the clerks were done", func() bool {
		for len(o.said) > 0 {
			got = append(got, <-o.said)
		}
		return len(got) >= len(want) && o.Gateway(o.source).Connections+o.Gateway(o.target).Connections == 0
	})
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		o.t.Errorf("the clerks said:\n%s", strings.Join(got, "\n"))
	}
}
