package embedded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// The others may be a majority and yet elect nobody, because they cannot hear
// each other. A member that hears them all then starts after all. It may have
// forgotten a write, but the best log among them has every one. So until it has
// caught up, its doors are shut to the rest, and it cannot vote for a lesser log.

const (
	electionGrace = 4 * time.Second  // an election takes one or two
	logTimeout    = 10 * time.Second // to read a log from its disk
)

var errVetAgain = errors.New("the members that it waits for will not lead")

// startBesideTheBest returns nil if etcd may start, with some members shunned.
func (m *member) startBesideTheBest(ctx context.Context, own record) error {
	logs := map[string]record{}
	for name, addr := range m.Members {
		if name == m.Name {
			continue
		}
		if logs[name] = ask[record](ctx, m.asker, addr, logPath, logTimeout); logs[name].Cluster != own.Cluster {
			return fmt.Errorf("%w, and %s does not say what is in its log", errElecting, name)
		}
	}
	shunned := whomToShun(own, logs)
	m.Log.Warn("the others elect no leader, so this member starts; until it has caught up it shuns those that lag", "lagging", shunned)
	m.shunned.Store(&shunned)
	return nil
}

// whomToShun returns who has less than the best log, unless that is own.
func whomToShun(own record, logs map[string]record) (names []string) {
	best := slices.MaxFunc(slices.Collect(maps.Values(logs)), compareLogs)
	for name, log := range logs {
		if compareLogs(own, best) < 0 && compareLogs(log, best) < 0 {
			names = append(names, name)
		}
	}
	return names
}

func (m *member) shuns(name string) bool {
	shunned := m.shunned.Load()
	return shunned != nil && slices.Contains(*shunned, name)
}

// reviewShunning ends it once the member has caught up, or cannot.
func (m *member) reviewShunning(ctx context.Context, server *etcdserver.EtcdServer) error {
	if m.shunned.Load() == nil || caughtUp(server) {
		m.shunned.Store(nil)
		return nil
	}
	if m.shunsInVain(m.survey(ctx)) {
		return errVetAgain
	}
	return nil
}

// shunsInVain reports whether it shuns the leader, or all those that still run on their data.
func (m *member) shunsInVain(reports map[string]report) bool {
	hope := false
	for name, r := range reports {
		if m.shuns(name) && r.Leads != nil {
			return true
		}
		hope = hope || name != m.Name && !m.shuns(name) && r.Cluster == reports[m.Name].Cluster && !r.Learner
	}
	return !hope
}
