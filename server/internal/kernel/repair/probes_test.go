package repair

import (
	"testing"
)

// A muted socket's probes would be counted, though no gate could see them to answer.
func TestTheProbesOfAWaitingSocketReachItsFence(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	for name, queue := range map[string]func(*conn){
		"shut": func(c *conn) {
			c.stuff(c.server)
			c.eventually("nothing to be in flight", func() bool { return c.server.info().Unacked == 0 })
		},
		"open": func(c *conn) { c.freeze(); c.server.write(3000) },
		"FIN":  func(c *conn) { c.freeze(); c.server.closeWrite() },
	} {
		for _, outcome := range []string{"abort", "commit"} {
			f.run(name+"/"+outcome, func(f *fleet) {
				c := f.dial()
				c.exchange(1000)
				queue(c)
				z := c.dump()
				for !z.snap.WaitsShut() { // a probe has just filled the last of its window
					z.abort()
					queue(c)
					z = c.dump()
				}
				if outcome == "commit" {
					z.restore()
				}
				probed := make(chan struct{}, 1)
				c.filter(func(p packet) bool {
					if p.down && len(probed) == 0 {
						probed <- struct{}{}
					}
					return p.down
				})
				c.unfence(c.on)
				c.eventually("a probe", func() bool { return len(probed) > 0 })
				c.filter(nil)
				if outcome == "commit" {
					z.activate()
				} else {
					z.abort()
				}
				c.finish()
			})
		}
	}
}

func TestAnActivatedSocketSendsWithoutAskingForItsWindow(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv6).dial()
	c.exchange(1000)
	c.freeze()
	c.server.write(3000)
	z := c.dump()
	c.filter(func(p packet) bool { return !p.down })
	z.commit()
	c.client.catchUp(c.server)
	c.expectNear("its window", c.server.info().Snd_wnd, z.snap.Send.Window)
	c.finish()
}

func TestADormantSocketOutlastsTheRetriesOfItsHost(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	c := f.dial()
	c.exchange(1000)
	c.filter(loseDownward)
	c.server.write(1000)
	c.dump().restore()
	f.sysctl(c.on.node, "tcp_retries2", "1")
	c.unfence(c.on)
	c.eventually("three timeouts, or the end", func() bool { i := c.server.info(); return i.Retransmits >= 3 || i.state() != Established })
	c.expect("its state", c.server.info().state(), Established)
}
