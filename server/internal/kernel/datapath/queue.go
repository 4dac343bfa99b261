package datapath

// A marker is an empty datagram that waits its turn in the link's queue. Its socket is charged for it
// until it has left, and by then so has all that was ahead of it. See bpf/handoff/queue.h.

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	markMarker = 0x524c1011 // MARK_MARKER of bpf/marks.h
	markerPort = 9          // discard. A front on this host would take the tunnel's for a forgery.

	ordinaryPriority, clonePriority = 0, 7 // TC_PRIO_BESTEFFORT and TC_PRIO_CONTROL

	// A filter's refusal looks like a full queue's, but never ends. It must not keep closed connections here for ever.
	longestRefusal = 15 * time.Second
)

// A line is one priority of the link's queue.
type line struct {
	mu           sync.Mutex
	fd           int
	sent, left   time.Duration // when the last marker was sent, and the last that has left
	refusedSince time.Duration
}

func (g *Gate) openLines() (err error) {
	if g.cloned, err = share[atomic.Int64](&g.node, g.objects.Cloned); err != nil {
		return err
	}
	for priority, l := range map[int]*line{ordinaryPriority: &g.ordinaryLine, clonePriority: &g.cloneLine} {
		if l.fd, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err == nil {
			g.onClose(l.close)
			err = errors.Join(
				aimAtLink(l.fd, g.settings.Link, markMarker),
				unix.SetsockoptInt(l.fd, unix.SOL_SOCKET, unix.SO_PRIORITY, priority),
				unix.SetsockoptInt(l.fd, unix.SOL_IP, unix.IP_RECVERR, 1)) // or a refusal would pass for a departure
		}
		if err != nil {
			return fmt.Errorf("open a socket to follow the link's queue with: %w", err)
		}
	}
	return nil
}

// QueueCleared returns a time on CLOCK_MONOTONIC, before which all that sockets sent has left the link's queue.
// It never waits, so on a busy link that time is of an earlier call.
func (g *Gate) QueueCleared() time.Duration { return g.ordinaryLine.cleared() }

// CloneQueued reports whether a challenge or keepalive that the gate made for f may still be in the link's queue.
// It may outlive Close.
func (g *Gate) CloneQueued(f steering.Flow) bool {
	g.closing.RLock()
	defer g.closing.RUnlock()
	if g.releases == nil {
		return true
	}
	at := time.Duration(g.cloned[g.layout.Hash(f)>>32%uint64(len(g.cloned))].Load())
	return at != 0 && at > g.cloneLine.lastCleared() && at > g.cloneLine.cleared()
}

func (l *line) lastCleared() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.left
}

func (l *line) cleared() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.markerLeft() {
		l.sendMarker()
		l.markerLeft()
	}
	return l.left
}

func (l *line) markerLeft() bool {
	if charged, _ := unix.IoctlGetInt(l.fd, unix.SIOCOUTQ); charged > 0 {
		return false
	}
	l.left = l.sent
	return true
}

func (l *line) sendMarker() {
	now := time.Duration(readClock(unix.CLOCK_MONOTONIC))
	if unix.Sendto(l.fd, nil, 0, &unix.SockaddrInet4{Addr: trialGroup, Port: markerPort}) != unix.ENOBUFS {
		l.sent, l.refusedSince = now, 0 // after any other error the link is down, or a firewall lets no marker out
	} else if l.refusedSince = cmp.Or(l.refusedSince, now); now > l.refusedSince+longestRefusal {
		l.sent = now
	}
}

func (l *line) close() error { return unix.Close(l.fd) }
