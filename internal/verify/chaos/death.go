package chaos

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/tidewater/relay/internal/verify/capture"
	"github.com/tidewater/relay/internal/verify/history"
)

const (
	// lease is how long the documents let a gateway be cut off at no cost.
	lease = 3 * time.Second
	// lastWords is time for a source to find that its target is gone, and resume.
	lastWords = time.Second
)

// A death is a fault that may cost connections: a host's, or one worker's.
type death struct {
	cause, gateway string
	wholeHost      bool
	// The sockets were lost between from and until, and the gateway served again by mended.
	from, until, mended time.Time
	sockets             map[netip.AddrPort]bool // their clients
	// elsewhere are the clients of each other gateway's sockets, as a host died.
	elsewhere map[string]map[netip.AddrPort]bool
}

// sockets returns the clients of a gateway's sockets, or of those that one process holds.
func (r *run) sockets(gateway string, pid int) (map[netip.AddrPort]bool, error) {
	flags := "-Htn"
	if pid != 0 {
		flags += "p"
	}
	out, err := r.fleet.Exec(gateway, "ss", flags, "state", "connected").Output()
	if err != nil {
		return nil, fmt.Errorf("list the sockets of %s: %w", gateway, err)
	}
	clients := map[netip.AddrPort]bool{}
	for line := range strings.Lines(string(out)) {
		const peerColumn = 4
		peer, err := netip.ParseAddrPort(strings.Fields(line)[peerColumn])
		if err == nil && (pid == 0 || strings.Contains(line, fmt.Sprintf("pid=%d,", pid))) {
			clients[netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())] = true
		}
	}
	return clients, nil
}

// explains reports whether d is why a client lost its connection. The dead must
// have had the socket, have been the last to send for it, or have left it in
// doubt, and the connection must have been heard from nowhere since.
func (d death) explains(c history.Record, lastSender string, last capture.Segment) bool {
	lastSent := time.Unix(0, int64(last.Time))
	if c.Ended.Before(d.from) || c.Began.After(d.until) {
		return false
	}
	if !d.wholeHost && lastSender == d.gateway {
		return d.sockets[c.Local] // the kernel may go on sending what a dead worker left
	}
	involved := d.sockets[c.Local] || lastSender == d.gateway || d.inDoubt(c.Local, lastSender)
	return involved && lastSent.Before(d.until.Add(lastWords))
}

// inDoubt reports whether a socket had left its last sender, and lay silent on
// a target. The dead may have had it in between, and taken the commit with it.
func (d death) inDoubt(client netip.AddrPort, lastSender string) bool {
	onSender, known := d.elsewhere[lastSender]
	if !known || onSender[client] {
		return false
	}
	for _, sockets := range d.elsewhere {
		if sockets[client] {
			return true
		}
	}
	return false
}

// refuses reports whether d is why a client could not connect: a gateway that
// boots has its buckets for a moment before its workers listen.
func (d death) refuses(c history.Record) bool {
	return d.wholeHost && c.Ending == history.Reset && c.Ended.After(d.from) && c.Ended.Before(d.mended)
}
