package chaos

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

// servedAgain is how long new clients may wait after a gateway goes unheard.
const servedAgain = 15 * time.Second

// A death is a fault that may cost connections: a host's, or one worker's.
type death struct {
	cause, gateway string
	addr           netip.Addr
	wholeHost      bool
	incarnation    uint64
	// It began after from. By struck no connection could reach or leave the
	// dead, by until its sockets were lost, and by mended the gateway served again.
	from, struck, until, mended time.Time
	// No reset is allowed before proven: its reboot, an operator's word, or the end of the grace period.
	proven time.Time
	early  bool // it was proven before that end

	had       survey.Sockets          // by the dead
	owned     func(capture.Flow) bool // the buckets of a dead host
	elsewhere []survey.Sockets        // by each other gateway that was running, between the death and its proof
	surveyed  time.Time
}

func (d death) declaring() time.Duration {
	if d.early {
		return declaring
	}
	return timingOut
}

func (r *run) recordDeath(d *death) {
	d.mended = time.Now()
	r.note(func() { r.deaths = append(r.deaths, *d) })
}

// explains reports whether d ended a connection. The dead must have had it or
// have left it in doubt, and it must not have lived on elsewhere.
func (d death) explains(l life) bool {
	sender, last, sent := l.lastSent()
	if !sent || l.segments[0].Time > sinceEpoch(d.until) || d.wholeHost && last.Time > sinceEpoch(d.until) {
		return false
	}
	if i := slices.IndexFunc(l.segments, isReset); d.wholeHost && i >= 0 && l.segments[i].Time < sinceEpoch(d.proven) {
		return false
	}
	// A SYN cookie has no socket, and one that is taken for dead may go on for a moment.
	lastWords := d.wholeHost && sender == d.gateway && (last.Flags&capture.SYN != 0 || last.Time > sinceEpoch(d.from))
	if !lastWords && !d.held(l) && !d.leftInDoubt(l.flow) {
		return false
	}
	cameBack := sender == d.gateway && last.Time > sinceEpoch(d.surveyed)
	return !l.sentByAnother(d.gateway, sinceEpoch(d.struck)) && (cameBack || !d.survivedBy(l.flow))
}

func (d death) held(l life) bool {
	standing := d.had[l.flow].Standing
	return standing != survey.Absent && (standing != survey.Ended || l.closed())
}

// leftInDoubt reports whether the dead host was the source of a handoff that
// had brought the connection to a target, and had not told it the decision.
func (d death) leftInDoubt(f capture.Flow) bool {
	return d.wholeHost && slices.ContainsFunc(d.elsewhere, func(sockets survey.Sockets) bool {
		return sockets[f] == survey.Socket{Standing: survey.Dormant, Peer: d.addr}
	})
}

// survivedBy reports whether another gateway had the connection for its own: a
// source that aborted, or a target that heard of the commit.
func (d death) survivedBy(f capture.Flow) bool {
	return slices.ContainsFunc(d.elsewhere, func(sockets survey.Sockets) bool {
		s := sockets[f]
		return s.Standing == survey.Serving || s.Standing == survey.Leaving && s.Peer != d.addr
	})
}

// refuses reports whether l is the dead host's refusal of a SYN. A gateway that
// boots has its buckets for a moment before its workers listen.
func (d death) refuses(l life) bool {
	s := l.segments[0]
	return d.wholeHost && s.Refusal() && l.sender(s) == d.gateway && s.Time > sinceEpoch(d.until) && s.Time < sinceEpoch(d.mended)
}
