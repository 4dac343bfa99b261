package kernels

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

const (
	talkers = 20
	backlog = 256 << 10 // more than a client's window, unless it reads
)

// Clients are talkers, and in each family two that wait for the end: one idle, and one that has stopped reading.
type clients struct {
	*crowd.Crowd
	waiting []waiter
}

func connect(t *testing.T, f *labtest.Fleet) *clients {
	return &clients{crowd.Gather(t, f, talkers), append(dialWaiters(t, f, 0), dialWaiters(t, f, backlog)...)}
}

func (c *clients) count() int { return talkers + len(c.waiting) }

// A waiter has sent bytes whose echo it has not read.
type waiter struct {
	*net.TCPConn
	t      *testing.T
	unread []byte
}

// dialWaiters connects one in each family.
func dialWaiters(t *testing.T, f *labtest.Fleet, unread int) (waiters []waiter) {
	random := crowd.Random(1)
	for _, addr := range crowd.EchoAddrs(f) {
		w := waiter{crowd.Dial(t, f, addr), t, make([]byte, unread)}
		check(t, crowd.Echo(w, random, 100))
		_, _ = random.Read(w.unread)
		_, err := w.Write(w.unread)
		check(t, err)
		waiters = append(waiters, w)
	}
	return waiters
}

// finish sends a little more, closes, and reads the rest.
func (w waiter) finish() {
	check(w.t, w.SetDeadline(time.Now().Add(patience)))
	_, err := w.Write([]byte("the end"))
	check(w.t, errors.Join(err, w.CloseWrite()))
	w.unread = append(w.unread, "the end"...)
	w.readToEnd()
}

func (w waiter) readToEnd() {
	check(w.t, w.SetDeadline(time.Now().Add(patience)))
	if got, err := io.ReadAll(w); err != nil || !bytes.Equal(got, w.unread) {
		w.t.Errorf("client %v got %d bytes that are not the %d it sent: %v", w.LocalAddr(), len(got), len(w.unread), err)
	}
}

// loseCopies keeps from the clients the resent copies and the probes that an agent forges, which
// have a hop limit of their own. One that crossed with a segment of the socket's would be
// dropped for its timestamp, though no clock had stepped back.
const loseCopies = `table inet copies {
	chain input {
		type filter hook input priority 0
		tcp sport 7000 ip ttl > 128 counter drop
		tcp sport 7000 ip6 hoplimit > 128 counter drop
	}
}
`

func onClient(t *testing.T, f *labtest.Fleet, argv ...string) string {
	t.Helper()
	r := labtest.Run(t, f.Command("client1", argv...))
	if r.Code != 0 {
		t.Fatalf("%v: exit status %d\n%s%s", argv, r.Code, r.Stdout, r.Stderr)
	}
	return r.Stdout
}
