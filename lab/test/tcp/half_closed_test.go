package tcp

import (
	"io"
	"testing"

	"golang.org/x/sys/unix"
)

// A socket may end on a gateway from which it has sent nothing, or nothing since it last took data.
func TestAHalfClosedConnectionThatMovesAndEndsHasItsFINAcknowledged(t *testing.T) {
	w := newWorld(t, 6)
	w.play(t, w.status.VIP6, []script{
		{"closed where it arrived", endsAfterMoves(func(p *pair) {})},
		{"closed as soon as its data came", endsAfterMoves(func(p *pair) { p.upload(3) })},
		{"closed with an acknowledgement delayed", endsAfterMoves(func(p *pair) {
			p.upload(1)
			p.set(p.server(), unix.SOL_TCP, unix.TCP_QUICKACK, 0)
			p.upload(1)
		})},
	})
}

func (p *pair) upload(writes int) {
	for range writes {
		check(p, p.up.write(p.client, 10))
		check(p, p.up.read(p.server(), 10))
	}
}

func endsAfterMoves(last func(*pair)) func(*actor) {
	return func(a *actor) {
		p := a.dial()
		p.exchange(10)
		check(a, p.server().CloseWrite())
		_, err := io.ReadAll(p.client)
		check(a, err)
		p.reaches("gw1", "FIN-WAIT-2")
		a.drain(p)
		last(p)
		check(a, p.server().Close())
		a.drain()

		check(a, p.client.CloseWrite())
		p.closesCleanly()
	}
}
