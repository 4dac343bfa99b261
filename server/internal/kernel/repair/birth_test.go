package repair

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

const nurseryPort = 7400

var kernelHasBirths = sync.OnceValue(func() bool {
	kernel, err := btf.LoadKernelSpec()
	var assign *btf.Func
	return err == nil && kernel.TypeByName("bpf_sk_assign_tcp_reqsk", &assign) == nil
})

// startBirths fails only on a kernel that has them.
func startBirths(h *Host) error {
	if !kernelHasBirths() {
		return nil
	}
	err := h.StartBirths(nurseryPort, func(int) error { return nil })
	if err == nil {
		h.births.Load().patience = injectionPatience // so that a busy machine does not choose the way
	}
	return err
}

func TestBirthsStartOnlyWhereTheKernelHasThem(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv4.repaired()).dial()
	err := c.other.Enter(func() error { return c.other.StartBirths(nurseryPort, func(int) error { return nil }) })
	if c.expect(fmt.Sprint("they started: ", err), err == nil, kernelHasBirths()); err == nil {
		c.other.births.Load().patience = injectionPatience
	}
	c.exchange(2000)
	c.move()
	c.expect("births", c.on.Born(), uint64(count(kernelHasBirths())))
	c.finish()
}

// withBirths has nothing to test before Linux 6.9, as the test above shows.
func withBirths(t *testing.T, test func(*fleet)) {
	t.Parallel()
	if !kernelHasBirths() {
		return
	}
	for _, a := range []addressing{ipv4, ipv6, mapped} {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			test(newFleet(t, a))
		})
	}
}

// make returns a dormant socket on the other gateway, and fails unless it came the way that was asked for.
func (z frozen) make(born bool) *end {
	z.Helper()
	g, e := z.other, &end{f: z.fleet}
	births, before := g.births.Load(), g.Born()
	if !born {
		g.births.Store(nil)
	}
	err := g.Enter(func() (err error) {
		e.fd, err = g.Restore(z.snap, time.Since(z.dumped))
		return err
	})
	g.births.Store(births)
	z.must(err)
	z.expect("births", g.Born()-before, uint64(count(born)))
	return e
}

// watch returns what the gateways have sent since.
func (c *conn) watch() (sent func() []packet) {
	var seen []packet
	c.filter(func(p packet) bool {
		if p.down {
			seen = append(seen, p)
		}
		return true
	})
	return func() (all []packet) {
		c.collect(c.other.node)
		c.with(func() { all, seen = seen, nil })
		return all
	}
}

// looks is all that a client sees of a segment, but its clock, its window and the numbers that any socket picks at random.
func looks(p packet) string {
	ip, tcp := slices.Clone(p.raw[:ipHeaderSize(p.to.Addr())]), slices.Clone(p.raw[ipHeaderSize(p.to.Addr()):len(p.raw)-len(p.payload)])
	if p.to.Addr().Is4() {
		clear(ip[4:6])
		clear(ip[10:12])
	} else {
		ip[1] &= 0xf0
		clear(ip[2:4])
	}
	clear(tcp[14:18])
	clear(tcp[24:28])
	return fmt.Sprintf("%x %x %v", ip, tcp, digest(p.payload))
}

// One snapshot is restored both ways. The sockets must agree in all that the kernel shows of them, and in the first flight of a download.
func TestASocketThatIsBornIsLikeOneThatIsRepaired(t *testing.T) {
	for name, prepare := range map[string]func(*fleet) *conn{
		"plain":       func(f *fleet) *conn { return f.dial() },
		"no SACK":     func(f *fleet) *conn { return f.dial(clientSysctl("tcp_sack", "0")) },
		"no scaling":  func(f *fleet) *conn { return f.dial(clientSysctl("tcp_window_scaling", "0")) },
		"a lower MSS": func(f *fleet) *conn { return f.dial(clientMSS(1300)) },
		"every option": func(f *fleet) *conn {
			c := f.dial()
			f.changeEveryOption(c.server.fd)
			c.server.set(unix.SOL_TCP, unix.TCP_CORK, 0)
			return c
		},
		"after an upload": func(f *fleet) *conn {
			c := f.dial()
			c.transfer(c.client, c.server, 3<<20)
			return c
		},
		"reno": func(f *fleet) *conn {
			c := f.dial()
			c.must(unix.SetsockoptString(c.server.fd, unix.SOL_TCP, unix.TCP_CONGESTION, "reno"))
			return c
		},
		"a host that marks and reflects": func(f *fleet) *conn {
			f.sysctl(f.target.node, "tcp_fwmark_accept", "1")
			f.sysctl(f.target.node, "tcp_reflect_tos", "1")
			c := f.dial()
			c.server.set(unix.SOL_SOCKET, unix.SO_MARK, 7)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			withBirths(t, func(f *fleet) {
				f.sysctl(f.source.node, "tcp_congestion_control", "reno") // which paces nothing
				c := prepare(f)
				c.exchange(2000)
				z := c.dump()
				// So long a round trip sets off no timer, and no delay in the test can pass for it.
				z.snap.Path.RttMicros, z.snap.Path.MinRttMicros = 30e6, 30e6
				z.snap.Options = slices.DeleteFunc(z.snap.Options, func(o Option) bool { return o.is(soMaxPacingRate) || o.Name >= 44 && o.Level == unix.SOL_TCP })
				repaired, repairedWindow := z.describe(false)
				born, bornWindow := z.describe(true)
				var slack uint32 // if the buffer has room for more than the source announced, a repair keeps one segment of it back
				if z.snap.Receive.Buffer/2 > z.snap.Receive.Window {
					slack = z.snap.Negotiated.Mss + 1<<z.snap.Negotiated.ReceiveScale
				}
				c.expect(fmt.Sprint("windows of ", bornWindow, repairedWindow), bornWindow-repairedWindow <= slack, true)
				c.expect("things seen", len(born), len(repaired))
				for i := range born {
					c.expect("born, and repaired", born[i], repaired[i])
				}
			})
		})
	}
}

func (z frozen) describe(born bool) (said []string, window uint32) {
	e := z.make(born)
	defer func() { z.must(errors.Join(Discard(e.fd), unix.Close(e.fd))) }()
	sent, s := z.watch(), e.socket()
	z.unfence(z.other)
	defer z.fence(z.other)
	z.snap.Receive.AckOwed = true
	said = append(said, fmt.Sprint(s.windows()))
	z.other.Do(func() error { return z.other.Activate(e.fd, z.snap) })
	var flight []packet
	z.eventually("the ACK", func() bool { flight = append(flight, sent()...); return len(flight) > 0 })

	i, mem := e.info(), s.memory()
	z.expectNear("round trip", i.Rtt, 30e6)
	z.expectNear("least round trip", i.Min_rtt, 30e6)
	z.expectNear("timeout", i.Rto, 90e6)
	// A primer's ACK may add one segment, as any ACK in slow start does. A birth has no primer.
	z.expect(fmt.Sprint("a congestion window of ", i.Snd_cwnd), i.Snd_cwnd-initialWindow <= count(!born), true)
	sendScale, receiveScale := i.scales()
	said = append(said,
		fmt.Sprint(i.State, i.Options, sendScale, receiveScale, i.Snd_mss, i.Pmtu, i.Snd_ssthresh, i.Snd_wnd, i.Reordering),
		fmt.Sprint(mem.sendBuffer, mem.receiveBuffer, s.get(tcpWindowClamp), s.get(soReuseAddr), s.get(ipFreeBind), s.getString(tcpCongestion)),
		fmt.Sprint(s.changedOptions(z.other.family(domainOf(z.vip)).defaults)))
	z.must(s.err)

	e.wrote = z.server.wrote
	e.offer(int(initialWindow * i.Snd_mss))
	z.eventually("a whole window", func() bool { flight = append(flight, sent()...); return len(flight) > initialWindow })
	for _, p := range flight {
		said = append(said, looks(p))
		window = max(window, uint32(be.Uint16(p.raw[ipHeaderSize(p.to.Addr())+14:]))<<receiveScale)
		if ahead := millis(p.clock - z.snap.Clock); ahead <= 0 || ahead > time.Since(z.dumped)+3*time.Millisecond {
			z.Errorf("a timestamp is %v past the source's, %v after the dump", ahead, time.Since(z.dumped))
		}
	}
	return said, window
}

func TestANurseryPassesOnOnlyWhatItsSocketHad(t *testing.T) {
	withBirths(t, func(f *fleet) {
		z := f.dial().dump()
		option := func(name uint8, value uint32) Option { return Option{unix.SOL_TCP, name, bytesOf(&value)} }
		noDelay, idle, longer := option(unix.TCP_NODELAY, 1), option(unix.TCP_KEEPIDLE, 50), option(unix.TCP_KEEPIDLE, 60)
		for _, algorithm := range []string{"reno", "cubic", "reno"} {
			for _, options := range [][]Option{{noDelay, idle}, {noDelay}, {idle}, {longer}, nil, {noDelay, idle}} {
				z.snap.Options, z.snap.Path.CongestionControl = options, algorithm
				s := z.make(true).socket()
				z.expect("options", fmt.Sprint(s.changedOptions(z.other.family(domainOf(f.vip)).defaults)), fmt.Sprint(options))
				z.expect("algorithm", s.getString(tcpCongestion), algorithm)
				z.expect("IP_FREEBIND", s.get(ipFreeBind), uint32(0))
				z.must(errors.Join(s.err, Discard(s.fd), unix.Close(s.fd)))
			}
		}
		z.expect("nurseries", z.other.births.Load().nurseries.made, uint32(10))
	})
}

func TestASocketWithAFlightIsBornWithBothItsRoundTrips(t *testing.T) {
	withBirths(t, func(f *fleet) {
		c := f.dial()
		c.filter(loseUpward)
		c.server.write(1000)
		z := c.dump()
		z.snap.Path.RttMicros, z.snap.Path.MinRttMicros = 30e6, 20e6
		e := z.make(true)
		defer unix.Close(e.fd)
		c.expect("its flight", e.unacknowledged(), 1000)
		c.expectNear("round trip", e.info().Rtt, 30e6)
		c.expectNear("least round trip", e.info().Min_rtt, 20e6)
	})
}

// No fence is needed for this, as none is for a repair.
func TestABirthThatIsGivenUpIsSilent(t *testing.T) {
	withBirths(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		z := c.dump()
		sent, g := c.watch(), c.other
		c.unfence(g)
		r := &restorer{host: g.Host, snap: z.snap, local: z.snap.Local, remote: z.snap.Remote, clock: z.snap.Clock}
		take := func() (n *nursery) {
			g.Do(func() error { n = g.births.Load().nurseries.take(domainOf(f.vip), z.snap); return nil })
			return n
		}
		order := func(n *nursery) { c.must(g.sendSegment(r.order(n, z.snap.Send.Seq, 0))) }
		for name, giveUp := range map[string]func(){
			"an abort":          func() { e := z.make(true); c.must(errors.Join(Discard(e.fd), unix.Close(e.fd))) },
			"a death after it":  func() { c.must(unix.Close(z.make(true).fd)) },
			"an order too late": func() { n := take(); n.close(); order(n) },
			"a death before the accept": func() {
				n := take()
				order(n)
				c.eventually("a socket in the queue", func() bool { return (&socket{fd: n.fd}).info().Unacked == 1 })
				n.close()
			},
		} {
			giveUp()
			c.eventually("the socket's end", func() bool { // a child of the test may have it for a moment
				state, err := g.diag.Lookup(z.snap.Local, z.snap.Remote)
				return err == nil && state == sockdiag.None
			})
			c.expect("segments sent for "+name, len(sent()), 0)
		}
		c.filter(nil)
		z.abort()
		c.finish()
	})
}

func TestNoSocketIsBornOverAnother(t *testing.T) {
	withBirths(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		z := c.dump()
		sent := c.watch()
		z.restore()
		c.unfence(c.on)
		segments := c.server.info().Segs_in
		err := c.on.Enter(func() error { _, err := c.on.Restore(z.snap, 0); return err })
		c.expect(fmt.Sprint("the tuple is taken: ", err), errors.Is(err, ErrTaken), true)
		c.collect(c.on.node)
		c.expect("births", c.on.Born(), uint64(1))
		c.expect("segments sent", len(sent()), 0)
		c.expect("segments that the first socket got", c.server.info().Segs_in, segments)
		c.filter(nil)
		z.activate()
		c.finish()
	})
}

// A connection may come back before its old socket has been closed.
func TestASocketIsBornBesideOneThatIsUnplugged(t *testing.T) {
	withBirths(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		z := c.dump()
		old := z.make(true)
		defer unix.Close(old.fd)
		old.set(unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, nowhere)
		z.commit()
		c.expect("births", c.on.Born(), uint64(2))
		c.finish()
	})
}

func TestRepairTakesOverFromBirthsSilently(t *testing.T) {
	withBirths(t, func(f *fleet) {
		for name, obstruct := range map[string]func(*conn){
			"without SYN cookies": func(c *conn) { c.sysctl(c.other.node, "tcp_syncookies", "0") },
			"without SACK":        func(c *conn) { c.sysctl(c.other.node, "tcp_sack", "0") },
		} {
			f.run(name, func(f *fleet) {
				c := f.dial()
				c.exchange(2000)
				obstruct(c)
				c.other.births.Load().nextLook.Store(0)
				z := c.dump()
				c.unfence(c.other)
				sent := c.watch()
				z.restore()
				c.collect(c.on.node)
				c.expect("births", c.on.Born(), uint64(0))
				c.expect("segments sent", len(sent()), 0)
				c.filter(nil)
				z.activate()
				c.finish()
			})
		}
	})
}

func TestAnOrderNeedsTheSecret(t *testing.T) {
	withBirths(t, func(f *fleet) {
		c := f.dial()
		z := c.dump()
		c.other.births.Load().secret++
		z.restore()
		c.expect("births", c.on.Born(), uint64(0))
		z.activate()
		c.finish()
	})
}

// A repaired socket keeps its port when it is disconnected. One that was born does not.
func TestASocketThatIsBornCannotTakeAnothersPort(t *testing.T) {
	withBirths(t, func(f *fleet) {
		c := f.dial()
		z := c.dump()
		nurseries := &c.other.births.Load().nurseries
		nurseries.note = func(int) error { return errors.New("no") }
		c.other.Do(func() error {
			fd, err := c.other.Restore(z.snap, 0)
			return errors.Join(err, Discard(fd), unix.Close(fd))
		})
		c.expect("births whose binds are not forbidden", c.other.Born(), uint64(0))

		nurseries.note = func(int) error { return nil }
		s := z.make(true).socket()
		defer unix.Close(s.fd)
		s.disconnect()
		c.must(s.err)
		c.expect("a bind, even so", unix.Bind(s.fd, toSockaddr(f.service())), unix.EADDRINUSE)
	})
}

// BenchmarkFirstSecond is of a download that begins as a quiet connection arrives, over a path of 80 ms and 100 Mbit/s.
func BenchmarkFirstSecond(b *testing.B) {
	for _, a := range []addressing{ipv4, ipv6} {
		for _, algorithm := range []string{"cubic", "bbr"} {
			for _, way := range []string{"stayed", "repaired", "born"} {
				b.Run(a.name+"/"+algorithm+"/"+way, func(b *testing.B) {
					var total float64
					for a.repairOnly = way != "born"; b.Loop(); {
						f := newFleet(b, a)
						f.reshape(shape{rtt: 80 * time.Millisecond, rate: 100e6, queue: 80 * time.Millisecond})
						c := f.dial()
						c.must(unix.SetsockoptString(c.server.fd, unix.SOL_TCP, unix.TCP_CONGESTION, algorithm))
						c.exchange(500)
						if way != "stayed" {
							c.move()
						}
						c.expect("births", c.on.Born(), uint64(count(way == "born")))
						total += stream(c.server, c.client, time.Second, func() {})
						c.filter(loseAll)
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(total/float64(b.N), "Mbit/s")
				})
			}
		}
	}
}
