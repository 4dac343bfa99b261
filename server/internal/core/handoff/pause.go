package handoff

import "time"

// A hypervisor may hide a pause from a gateway's clock, which makes its sockets look younger than they are.
// One thing needs no second clock: what began while a gateway had no successor is older than what a successor began.
//
// So a holder's TIME_WAIT ends only such a socket, whatever age it claims. And a holder that has
// noticed the pause lists such sockets as very old, since it cannot tell how long the pause was.

const longestPause = 24 * time.Hour

func (e *entry) bornBefore(t time.Duration) bool { return t != 0 && e.born != 0 && e.born < t }

func (n *Node) listedAge(e *entry) time.Duration {
	if e.bornBefore(e.bucket.pausedAfter) {
		return n.age(e) + longestPause
	}
	return n.age(e)
}
