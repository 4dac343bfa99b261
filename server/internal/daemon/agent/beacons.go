package agent

import (
	"slices"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// A beacon shows that a worker is alive, with a link or without.
type beacon struct {
	name string
	port uint16
	uid  uint32
}

// beacons returns those that may be real. Anybody can bind any name, but only
// a port's owner and root can have been given its connections.
func (l *loop) beacons() (real []beacon, err error) {
	for range 2 { // the kernel can skip a socket when its neighbour closes
		sockets, err := l.table.Abstracts()
		if err != nil {
			return nil, err
		}
		for _, s := range sockets {
			name, port, ok := workerlink.ParseBeacon(s.Name)
			if b := (beacon{name, port, s.UID}); ok && l.mayServe(b) && !slices.Contains(real, b) {
				real = append(real, b)
			}
		}
	}
	return real, nil
}

func (l *loop) mayServe(b beacon) bool {
	owner, owned := l.portOwners[b.port]
	return b.uid == root || owned && b.uid == owner || l.hasWorker(b.port, b.uid)
}

// hasBeacon errs towards yes.
func (l *loop) hasBeacon(port uint16, uid uint32) bool {
	beacons, err := l.beacons()
	return err != nil || slices.ContainsFunc(beacons, func(b beacon) bool { return b.port == port && b.uid == uid })
}

func (l *loop) beaconNames() (names []string, err error) {
	beacons, err := l.beacons()
	for _, b := range beacons {
		names = append(names, b.name)
	}
	for _, b := range l.livingBeaconless() {
		names = append(names, b.Name())
	}
	slices.Sort(names)
	return names, err
}

// survey leaves its action unanswered if it cannot see. The Node asks again.
func (l *loop) survey() {
	beacons, err := l.beaconNames()
	if err != nil {
		l.log.Warn("could not look for workers", "error", err)
		return
	}
	if !l.hasUnseenHolder() {
		l.queued = append(l.queued, handoff.Surveyed{Beacons: beacons})
	}
}

// absentWorkers names the workers that are alive, and have no link or have yet to answer.
func (l *loop) absentWorkers(among func(beacons []string) []string) []string {
	beacons, err := l.beaconNames()
	if err != nil {
		return []string{"(unknown: " + err.Error() + ")"}
	}
	return among(beacons)
}

// unlinkedWorkers names the workers that are alive and have no link. Looking
// lengthens a freeze, so during handoffs the answer may be a second old.
func (l *loop) unlinkedWorkers(inHandoff bool) []string {
	if !inHandoff || time.Since(l.unlinkedAt) > time.Second {
		l.unlinked, l.unlinkedAt = l.absentWorkers(l.node.Unlinked), time.Now()
	}
	return l.unlinked
}
