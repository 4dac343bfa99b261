package embedded

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// hopelessAfter is how many surveys in a row must find this member's data
// useless. One is not enough, because its reports are not of one instant.
const hopelessAfter = 10

var errReplaced = fmt.Errorf("%w: the others have replaced this member", errStartOver)

// tend watches over a running member until it stops or should start over.
func (m *member) tend(ctx context.Context, etcd *embed.Etcd) error {
	server, founders := etcd.Server, m.own().Founders
	m.report.Store(new(func() report { return describe(server, founders) }))
	defer m.tell(report{})

	for hopeless := 0; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-etcd.Err():
			return m.explain(ctx, server, err)
		case <-server.StopNotify():
			return m.explain(ctx, server, errors.New("etcd has stopped"))
		case <-time.After(round):
		}
		if isCorrupt(server) {
			return errCorrupt
		}
		if err := errors.Join(m.advance(ctx, server), m.reviewShunning(ctx, server)); err != nil {
			return err
		}
		if own := m.own(); own.Led || !outnumbered(own, m.survey(ctx)) {
			hopeless = 0
		} else if hopeless++; hopeless == hopelessAfter {
			return fmt.Errorf("%w: too few members share it ever to make a majority", errStartOver)
		}
	}
}

func describe(server *etcdserver.EtcdServer, founders []string) report {
	r := report{Founders: founders, Cluster: uint64(server.Cluster().ID()), Led: server.Leader() != 0, Learner: true}
	r.Leads = currentOffice()
	for _, member := range server.Cluster().Members() {
		r.Members = append(r.Members, uint64(member.ID))
		if member.ID == server.MemberID() {
			r.Learner = member.IsLearner
		}
	}
	return r
}

// caughtUp reports whether a server has applied a write of its own since it started, and so all before that.
func caughtUp(server *etcdserver.EtcdServer) bool {
	select {
	case <-server.ReadyNotify():
		return true
	default:
		return false
	}
}

// advance takes a learner a step towards voting.
func (m *member) advance(ctx context.Context, server *etcdserver.EtcdServer) error {
	if m.disk.learning() {
		if caughtUp(server) {
			return m.disk.endLearning()
		}
		return nil
	}
	if caughtUp(server) {
		if err := m.bookmark.keep(); err != nil {
			return err
		}
		// Without its seal, a disk is merely taken for a copy.
		if err := m.disk.seal(); err != nil {
			m.sealFailures.Do(func() { m.Log.Warn("cannot check or write the seal of this member's data", "error", err) })
		}
	}
	if m.own().Learner {
		if err := m.promote(ctx, uint64(server.MemberID())); !errors.Is(err, errWaiting) {
			return nil // the next round shows whether it worked
		}
	}
	m.Ready()
	return nil
}

// outnumbered reports whether own's cluster has lost its majority for good. A
// member that does not answer may yet come back with its data.
func outnumbered(own report, reports map[string]report) bool {
	hopes := 0
	for _, r := range reports {
		if r.silent() || r.Cluster == own.Cluster && !r.Learner {
			hopes++
		}
	}
	return hopes <= len(reports)/2
}

// explain recognises, behind a failure, the disk of a member that has since been replaced.
func (m *member) explain(ctx context.Context, server *etcdserver.EtcdServer, failure error) error {
	if isCorrupt(server) {
		return errCorrupt
	}
	for name, r := range m.survey(ctx) {
		if name != m.Name && r.disowns(uint64(server.Cluster().ID()), uint64(server.MemberID())) {
			return errReplaced
		}
	}
	return failure
}
