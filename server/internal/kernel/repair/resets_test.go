package repair

import "net/netip"

// A way is one direction of a connection.
type way struct{ from, to netip.AddrPort }

func (w way) back() way { return way{w.to, w.from} }

// A fin is what the network saw of the end of one way.
type fin struct {
	end    uint32
	copies int // that were not lost
	resets int // at end, once both ways had ended
	late   int // segments of data behind both FINs, when all had been read before it was sent

	finished        bool
	retransmissions int // by the sender's kernel, once finished
}

// unexplained leaves out the resets that an end would have sent with no move:
// its kernel repeated the last FIN, or data behind that, and the second ACK found no socket.
// A FIN that we repeat is no retransmission to the kernel, and so excuses nothing.
func (f *fin) unexplained() int { return max(f.resets-min(f.copies-1+f.late, f.retransmissions), 0) }

func (n *network) noteFIN(p packet) {
	w, end := way{p.from, p.to}, p.seq+uint32(len(p.payload))+1
	if n.fins[w] == nil || n.fins[w].end != end {
		n.fins[w] = &fin{end: end}
	}
	n.fins[w].copies++
}

// noteData counts what a kernel resends, after a needless timeout, when nothing is left to deliver.
func (n *network) noteData(p packet) {
	w := way{p.from, p.to}
	if f := n.fins[w]; f != nil && n.fins[w.back()] != nil && n.allRead == w && !p.forged() {
		f.late++
	}
}

func (n *network) noteReset(p packet) {
	w := way{p.from, p.to}
	if f := n.fins[w]; f != nil && f.end == p.seq && n.fins[w.back()] != nil {
		f.resets++
	} else {
		n.resets++
	}
}

// expectNoResets also judges earlier connections, whose reset may have come after their own check.
func (c *conn) expectNoResets() {
	c.Helper()
	c.with(func() {
		for w, sender := range map[way]*end{c.upward: c.client, c.upward.back(): c.server} {
			if f := c.fins[w]; f != nil {
				f.finished, f.retransmissions = true, int(sender.info().Total_retrans)
			}
		}
		c.expect("resets", c.resets, 0)
		for w, f := range c.fins {
			if f.finished {
				c.expect("resets from "+w.from.String()+" after both FINs", f.unexplained(), 0)
			}
		}
	})
}
