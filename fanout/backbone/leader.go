package backbone

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// A cluster's leader that is cut off goes on answering for up to 20 s, without the messages that the next one
// has confirmed. It says when it last heard from each member, but as a cut heals it hears what they sent before it.

const (
	// lease is less than the 4 s that a cluster's members wait before they choose another leader.
	lease = 3 * time.Second
	// askAgain is the time between questions to a leader that has yet to hear from the others. NATS announces no heartbeat.
	askAgain = 100 * time.Millisecond
)

var errOldLeader = errors.New("the member that answers may have been replaced as the leader")

// silence returns how long ago info's author heard from a majority. It is at least lease if the author does not lead.
func silence(info *jetstream.StreamInfo) time.Duration {
	if info.Cluster == nil || info.Config.Replicas < 2 {
		return 0
	}
	var heard []time.Duration
	for _, peer := range info.Cluster.Replicas { // which are the others
		if peer.Name == info.Cluster.Leader {
			return lease
		} else if peer.Active > 0 { // zero is never
			heard = append(heard, peer.Active)
		}
	}
	if slices.Sort(heard); info.Cluster.Leader == "" || len(heard) < info.Config.Replicas/2 {
		return lease
	}
	return heard[info.Config.Replicas/2-1]
}

// A tenure is a time in which one leader has been seen to keep its majority, with no gap.
type tenure struct {
	mu           sync.Mutex
	leader       string
	since, heard time.Time
}

// extend reports whether the leader has heard from a majority since its tenure began.
func (t *tenure) extend(leader string, heard time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if leader != t.leader || time.Since(t.heard) > lease {
		t.leader, t.since, t.heard = leader, time.Now(), heard
	} else if heard.After(t.heard) {
		t.heard = heard
	}
	return t.heard.After(t.since)
}

// currentInfo is info that lacks no confirmed message. On a new link, or after a gap, that waits for the leader's next heartbeat.
func (l *link) currentInfo() (*jetstream.StreamInfo, error) {
	for again := time.Tick(askAgain); ; <-again {
		asked := time.Now()
		info, err := l.info()
		if err != nil || info.Cluster == nil || info.Config.Replicas < 2 || l.tenure.extend(info.Cluster.Leader, asked.Add(-silence(info))) {
			return info, err
		}
	}
}
