package repair

import (
	"errors"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/server/internal/kernel/peek"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A peeker reads a fleet's sockets in place.
type peeker struct {
	*peek.Reader
	f *fleet
}

func (f *fleet) newPeeker() peeker {
	r, err := peek.Open("")
	f.must(err)
	f.Cleanup(func() { r.Close() })
	f.must(r.Problem())
	return peeker{r, f}
}

func (p peeker) read(c *conn) *peek.Socket {
	all := []peek.Socket{{Local: c.upward.to, Remote: c.upward.from}}
	c.server.socket().read(soCookie, bytesOf(&all[0].Cookie))
	c.on.Do(func() error { return p.Read(all, 0) })
	return &all[0]
}

// dump is for a connection that is frozen, and about to be quiet.
func (p peeker) dump(c *conn) frozen {
	var s *peek.Socket
	var begun time.Time
	c.eventually("quiet", func() bool { begun = time.Now(); s = p.read(c); return s.Condition == peek.Quiet })
	z := frozen{conn: c, snap: new(Snapshot), dumped: time.Now()}
	c.on.DumpQuiet(z.snap, s, QuietOptions{Fenced: time.Since(c.on.fencedAt), Age: time.Since(begun)})
	return z
}

func TestAQuietSocketReadsInPlaceAsItWouldInRepairMode(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		p := f.newPeeker()
		for name, prepare := range map[string]func(*conn){
			"new":                 func(*conn) {},
			"after a download":    func(c *conn) { c.exchange(3 << 20) },
			"after a move":        func(c *conn) { c.exchange(10_000); c.move(); c.exchange(100) },
			"with an ACK delayed": func(c *conn) { c.server.set(unix.SOL_TCP, unix.TCP_QUICKACK, 0); c.transfer(c.client, c.server, 1) },
			"with a leg's options": func(c *conn) {
				sockets.PrepareForPair(c.server.fd)
				c.server.set(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
				c.server.set(unix.SOL_TCP, unix.TCP_KEEPIDLE, 17)
				c.server.set(unix.SOL_TCP, unix.TCP_KEEPINTVL, 19)
			},
		} {
			f.run(name, func(f *fleet) {
				c := f.dial()
				prepare(c)
				c.freeze()
				// The socket's timers and the clock go on, so the dump must equal one of the readings on either side.
				before := p.dump(c)
				want, err := c.tryDump(DumpOptions{LastDeparture: time.Now()})
				f.must(err)
				f.expect("in repair mode", p.read(c).Condition, peek.Busy)
				c.server.socket().leaveRepair()
				after := p.dump(c)

				if int32(after.snap.Clock-want.Clock) < 0 || int32(before.snap.Clock-want.Clock) > 1000 || after.snap.Clock-want.Clock > 30_000 {
					f.Errorf("the clock read %d and %d in place, around %d", before.snap.Clock, after.snap.Clock, want.Clock)
				}
				f.expect("plain options", PlainOptions(want), true)
				before.snap.Clock, after.snap.Clock = want.Clock, want.Clock
				if !reflect.DeepEqual(before.snap, want) && !reflect.DeepEqual(after.snap, want) {
					f.Errorf("read in place:\n%+v\n%+v\ndumped:\n%+v", before.snap, after.snap, want)
				}
				c.abort()
			})
		}
	})
}

func TestAQuietSocketMovesWithNoRepairModeOnItsSource(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		p, c := f.newPeeker(), f.dial()
		for range 4 {
			c.exchange(50_000)
			c.freeze()
			z, old := p.dump(c), c.server.fd
			f.must(z.other.Enter(func() (err error) {
				z.server.fd, err = z.other.Restore(z.snap, time.Since(z.dumped))
				return err
			}))
			// It stays open while its connection comes back to the same host, and its fence comes down.
			f.must(unix.SetsockoptInt(old, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, sockets.Nowhere))
			f.Cleanup(func() { unix.Close(old) })
			listed, err := c.on.diag.List()
			f.must(err)
			f.expect("sockets listed", len(listed), 0)
			state, err := c.on.diag.Lookup(c.upward.to, c.upward.from)
			f.must(err)
			f.expect("the tuple's socket", state, sockdiag.None)
			z.on, z.other = z.other, z.on
			z.activate()
		}
		f.expect("segments dropped for their timestamps", f.clientNode.pawsDrops(), 0)
		c.finish()
	})
}

func TestAnUnpluggedSocketEndsInSilenceWithNoFence(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		p := f.newPeeker()
		for _, linger := range []unix.Linger{{}, {Onoff: 1}} {
			c := f.dial()
			c.exchange(100)
			c.server.set(unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, sockets.Nowhere)
			f.expect("its condition", p.read(c).Condition, peek.Absent)
			f.must(unix.SetsockoptLinger(c.server.fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger))
			f.must(unix.Close(c.server.fd))
			c.server.fd = -1
			f.collect(f.source.node)
			f.dial().exchange(1) // which follows whatever was sent
			f.expect("the client's state", c.client.info().state(), Established)
		}
	})
}

func TestOnlyAQuietSocketIsCalledSo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	p := f.newPeeker()
	for name, disturb := range map[string]func(*conn){
		"unread input":        func(c *conn) { c.client.write(1); c.eventually("input", func() bool { return c.server.unread() > 0 }) },
		"output in flight":    func(c *conn) { c.hold(); c.server.write(1) },
		"output that is held": func(c *conn) { c.server.set(unix.SOL_TCP, unix.TCP_CORK, 1); c.hold(); c.server.write(1) },
		"input out of order": func(c *conn) {
			c.filter(func(p packet) bool { return len(p.payload)%2 == 1 })
			c.client.write(1)
			c.client.write(2)
			c.eventually("the later segment", func() bool { return c.server.info().Rcv_ooopack > 0 })
			c.hold()
		},
		"an urgent byte": func(c *conn) {
			c.must(unix.Send(c.client.fd, []byte{1}, unix.MSG_OOB))
			c.eventually("the byte", func() bool { return c.server.info().Bytes_received > 100 })
		},
		"the client's FIN": func(c *conn) { c.client.closeWrite(); c.server.reaches(CloseWait); c.server.drain() },
		"its own FIN":      func(c *conn) { c.server.closeWrite(); c.server.reaches(FinWait2) },
		"no more reading":  func(c *conn) { c.must(unix.Shutdown(c.server.fd, unix.SHUT_RD)) },
		"a key": func(c *conn) {
			key := unix.TCPMD5Sig{Keylen: 1, Addr: unix.SockaddrStorage{Family: unix.AF_INET}}
			c.must(unix.SetsockoptTCPMD5Sig(c.server.fd, unix.SOL_TCP, unix.TCP_MD5SIG, &key))
		},
	} {
		f.run(name, func(f *fleet) {
			c := f.dial()
			c.exchange(100)
			f.eventually("quiet", func() bool { return p.read(c).Condition == peek.Quiet })
			disturb(c)
			f.expect("its condition", p.read(c).Condition, peek.Busy)
		})
	}
}

func TestOnlyTheSocketThatWasNamedIsReadAndMarked(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	p, c, other := f.newPeeker(), f.dial(), f.dial()
	right, others := *p.read(c), p.read(other)
	all := make([]peek.Socket, 150) // more than one run takes
	for i := range all {
		all[i] = right
		if i != 140 {
			all[i].Remote = others.Remote
		}
	}
	c.on.Do(func() error { return p.Read(all, 7) })
	for i, s := range all {
		f.expect("found", s.Condition != peek.Absent, i == 140)
	}
	f.expect("its mark", p.Marked(c.server.fd, 7), true)
	f.expect("another mark", p.Marked(c.server.fd, 8), false)
	f.expect("the other's mark", p.Marked(other.server.fd, 7), false)
}

func TestAQuietSocketSendsTheACKThatItsFenceDropped(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		p, c := f.newPeeker(), f.dial()
		f.fence(c.on)
		c.transfer(c.client, c.server, 100)
		c.server.set(unix.SOL_TCP, unix.TCP_QUICKACK, 1)
		c.filter(func(p packet) bool { return len(p.payload) > 0 }) // so no repeat can draw it
		f.expect("an ACK is owed", p.dump(c).snap.Receive.AckOwed, true)
		c.openGate()
		c.on.ThawQuiet(p.read(c))
		f.eventually("the ACK", func() bool { return c.client.unacknowledged() == 0 })
	})
}

func TestThreadsThatReadAtOnceEachGetTheirOwnAnswers(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		p, c := f.newPeeker(), f.dial()
		named := *p.read(c)
		var readers sync.WaitGroup
		for i := range 12 {
			readers.Go(func() {
				err := c.on.Enter(func() error {
					for range 10 {
						all := slices.Repeat([]peek.Socket{{Local: named.Local, Remote: named.Remote, Cookie: named.Cookie + uint64(i%2)}}, 100)
						if err := p.Read(all, 0); err != nil {
							return err
						}
						if slices.ContainsFunc(all, func(s peek.Socket) bool { return (s.Condition == peek.Absent) != (i%2 == 1) }) {
							return errors.New("it got another's answer")
						}
					}
					return nil
				})
				if err != nil {
					f.Errorf("reader %d: %v", i, err)
				}
			})
		}
		readers.Wait()
	})
}
