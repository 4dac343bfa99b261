package repair

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Another eBPF program may go first on the link at any moment, and pass on what the gate would have fenced.
func TestAFrozenOrDormantSocketSendsNothingNewThoughItsFenceIsBypassed(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		for name, queue := range map[string]func(*end){"data": func(e *end) { e.write(3000) }, "FIN": (*end).closeWrite} {
			dump := func(f *fleet) frozen {
				c := f.dial()
				c.exchange(1000)
				c.freeze()
				queue(c.server)
				return c.dump()
			}
			f.run("frozen/"+name, func(f *fleet) {
				z := dump(f)
				z.bypassFence(z.on, z.server)
				z.commit()
				z.finish()
			})
			f.run("dormant/"+name, func(f *fleet) {
				z, dormant := dump(f), &end{f: f}
				z.other.Do(func() (err error) {
					dormant.fd, err = z.other.Restore(z.snap, time.Since(z.dumped))
					return err
				})
				defer unix.Close(dormant.fd)
				z.bypassFence(z.other, dormant)
				z.must(Discard(dormant.fd))
				z.abort()
				z.finish()
			})
		}
	})
}

// bypassFence has a socket try to send, as its timers would, while its gateway has no fence.
func (c *conn) bypassFence(g *gateway, e *end) {
	c.Helper()
	unsent := e.info().Notsent_bytes
	c.expect("something to send", unsent > 0, true)
	c.unfence(g)
	e.socket().push()
	c.fence(g)
	c.expect("what is still unsent", e.info().Notsent_bytes, unsent)
}

func BenchmarkMuteAndUnmute(b *testing.B) {
	c := newFleet(b, ipv4).dial()
	s := c.server.socket()
	for b.Loop() {
		s.mute(c.vip)
		s.unmute()
	}
	c.must(s.err)
}
