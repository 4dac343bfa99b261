package embedded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// vet returns when etcd may start on the disk, or with errStartOver if it never may.
func (m *member) vet(ctx context.Context) error {
	own, err := m.disk.read()
	if err != nil {
		return fmt.Errorf("read the log in %s (if it is damaged, empty that directory): %w", m.DataDir, err)
	}
	if err := m.checkOwner(own); err != nil {
		return err
	}
	m.tell(report{Cluster: own.Cluster, Waiting: &own})
	began, electing := time.Now(), time.Now()
	for said := ""; ; {
		reports := m.survey(ctx)
		graced := time.Since(began) < silenceGrace
		err := m.withVoter(ctx, reports, func(ctx context.Context, voter *clientv3.Client) error {
			return m.vetByMajority(ctx, voter, own)
		})
		if errors.Is(err, errWaiting) {
			err = awaitTurn(m.Name, reports, !m.GoOn || graced)
		}
		if !errors.Is(err, errElecting) {
			electing = time.Now()
		} else if own.Original && time.Since(electing) > electionGrace {
			err = m.startBesideTheBest(ctx, own)
		}
		if err == nil || errors.Is(err, errStartOver) {
			return err
		}
		level := slog.LevelInfo
		if errors.Is(err, errSilence) && !graced {
			level, err = slog.LevelError, fmt.Errorf("%w; %s", err, waysOn(own, reports))
		}
		if err.Error() != said {
			said = err.Error()
			m.Log.Log(ctx, level, "this member's data may be old, and it cannot start on it yet", "error", err)
		}
		if errors.Is(err, errSilence) {
			m.Ready()
		}
		if err := pause(ctx); err != nil {
			return err
		}
	}
}

// vetByMajority is for when the others run without this member.
func (m *member) vetByMajority(ctx context.Context, voter *clientv3.Client, own record) error {
	// Once they have committed a write, a majority of them has every earlier one.
	// Whatever this member has forgotten, its vote can then lose nothing.
	if _, err := voter.Delete(ctx, "nothing"); err != nil {
		return fmt.Errorf("have the others commit a write: %w", err)
	}
	list, err := voter.MemberList(ctx)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(list.Members, func(m *pb.Member) bool { return m.ID == own.Member }):
		return errReplaced
	case !own.Original:
		return fmt.Errorf("%w: it is a copy", errStartOver)
	}
	// A leader never sends again what was acknowledged.
	for _, r := range m.survey(ctx) {
		if r.Cluster != own.Cluster || r.Leads == nil || r.Leads.Term < list.Header.RaftTerm {
			continue
		} else if r.Leads.forgottenBy(own) {
			return fmt.Errorf("%w: it lacks writes that this member has acknowledged", errStartOver)
		}
		return nil
	}
	return errors.New("the leader does not answer")
}
