package routing

import "time"

// Under keepalived, the masters on both sides of a cut claim the VIPs, and the router believes the last. Nothing
// may cross the cut, but each can ask the router where it sends clients. A preferred master claims the VIPs back at
// once. One on standby that has lost them yields, and tries again later, since it cannot see the other go.

const (
	// AskEvery is about how long a preferred master goes without the VIPs.
	AskEvery = 10 * time.Millisecond
	// These count questions, so a front that is short of CPU is slower to conclude, never quicker.
	lostAfter = 20
	yieldFor  = int(10 * time.Second / AskEvery)
)

// A Contest is one front's part in that. Its zero value has asked nothing.
type Contest struct{ missed, yieldLeft int }

// Yields reports whether the front must keep quiet about the VIPs, though it is a master.
func (c Contest) Yields() bool { return c.yieldLeft > 0 }

// Asks reports whether a front that cannot hear some of its peers needs to ask.
func (c Contest) Asks(a Announcement, master bool) bool {
	if c.Yields() {
		return a == Standby || a == Leaving
	}
	return master && a >= Standby
}

// After takes the outcome of one question, and says whether to claim the VIPs now.
// Unless one has ever come back, the router may simply not forward them.
func (c Contest) After(a Announcement, cameBack, everCameBack bool) (_ Contest, claim bool) {
	switch {
	case cameBack:
		return Contest{}, false
	case a == Preferred:
		return Contest{}, true
	case c.Yields():
		return Contest{yieldLeft: c.yieldLeft - 1}, false
	case everCameBack && c.missed >= lostAfter:
		return Contest{yieldLeft: yieldFor}, false
	}
	return Contest{missed: c.missed + 1}, false
}
