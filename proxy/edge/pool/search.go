package pool

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/edge/balance"
	"github.com/tidewater/relay/proxy/edge/health"
)

const (
	// maxAttempts bounds the backends that one search tries.
	maxAttempts = 8
	// After a dial has failed, its backend is avoided for leastAvoidance, and for avoidanceFactor times as long as the
	// client had to wait. A health check leaves from the host's address, so it may pass where every leg times out.
	leastAvoidance, avoidanceFactor = 2 * time.Second, 10
)

// A Search is one client's way through a pool. Even a backend that is down gets its turn, since the fault may be the check's.
//
// A fleet may have egress addresses in only one IP family, and a pair that is dialled in the other cannot move.
// So an address of a name that has both is put off if it could be dialled only from the host, and the other family is tried first.
type Search struct {
	pool     *Pool
	client   netip.Addr
	tried    []*Member
	putOff   *Member
	fromHost bool // there is no better way
}

// An Attempt is a backend to dial. It counts as a pair until its Release, or the search's Failed or PutOff.
type Attempt struct {
	*Member
	Settings   *Settings       // those under which it was chosen
	Worthwhile context.Context // ends if the backend goes down while another is left to try
	MustMove   bool            // it may not be dialled from the host
}

// TLS returns the config for its connection, which offers the client's protocol, if any. Its settings must have BackendTLS.
func (a Attempt) TLS(protocol string) *tls.Config {
	if protocol == "" {
		return a.Settings.tlsFor(a.Member, nil)
	}
	return a.Settings.tlsFor(a.Member, []string{protocol})
}

// Search begins one.
func (p *Pool) Search(client netip.Addr) Search { return Search{pool: p, client: client} }

// Next returns the next attempt, if one is left.
func (s *Search) Next() (Attempt, bool) {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if len(s.tried) == maxAttempts {
		return Attempt{}, false
	}
	var m *Member
	if s.putOff == nil || !s.fromHost {
		m = s.choose()
	}
	if s.putOff != nil && (m == nil || s.shuns(m)) {
		m, s.putOff, s.fromHost = s.putOff, nil, true
	}
	if m == nil {
		return Attempt{}, false
	}
	m.count(1)
	a := Attempt{m, s.pool.settings, m.noWorse, !s.fromHost && (m.hasTwins || s.putOff != nil)}
	if len(s.tried) >= len(s.pool.members)-1 {
		a.Worthwhile = context.Background()
	}
	return a, true
}

// choose leaves it to the policy to choose among the members of the best rank.
func (s *Search) choose() *Member {
	p, now, bestRank := s.pool, time.Now(), math.MaxInt
	p.best, p.options = p.best[:0], p.options[:0]
	anyChecked := slices.ContainsFunc(p.members, func(m *Member) bool { return m.checked && !m.backup })
	for _, m := range p.members {
		rank := s.rank(m, now, anyChecked)
		if rank > bestRank || slices.Contains(s.tried, m) {
			continue
		}
		if rank < bestRank {
			bestRank, p.best, p.options = rank, p.best[:0], p.options[:0]
		}
		m.option.Pairs, m.option.Suspect = m.Pairs(), now.Before(m.suspectUntil)
		p.best, p.options = append(p.best, m), append(p.options, &m.option)
	}
	if len(p.best) == 0 {
		return nil
	}
	return p.best[p.balancer.Choose(s.client, p.options)]
}

// rank counts what speaks against a member. Each fault outweighs all those after it.
// Unless some member that is no backup has been checked, nothing says that a backup is needed.
func (s *Search) rank(m *Member, now time.Time, anyChecked bool) (rank int) {
	shunned := s.shuns(m) // a pair that can never move is worse than a dial that may fail again
	for _, fault := range [...]bool{
		m.IsForbidden(), m.verdict == health.Unreachable || m.unheard, m.verdict == health.Unwilling, shunned || now.Before(m.avoidUntil),
		!m.checked && anyChecked, m.backup, !m.checked, shunned,
	} {
		if rank *= 2; fault {
			rank++
		}
	}
	return rank
}

func (s *Search) shuns(m *Member) bool {
	return s.putOff != nil && m.hasTwins && m.addr.Addr().Is4() == s.putOff.addr.Addr().Is4()
}

// PutOff ends an attempt that had to be able to move, and would not have been.
func (s *Search) PutOff(a Attempt) {
	if a.Release(); s.putOff == nil {
		s.putOff = a.Member
	} else {
		s.fromHost = true
	}
}

// Failed ends an attempt whose backend could not be dialled.
func (s *Search) Failed(a Attempt, took time.Duration, err error) {
	a.Release()
	a.failures.Inc()
	a.warnings.Do(func() { slog.Warn("cannot connect to a backend", "backend", a.text, "error", err) })
	s.tried = append(s.tried, a.Member)
	if a.Settings.Balance == balance.Source {
		return // no other process knows of this dial, and all must choose alike
	}
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	a.avoidUntil = time.Now().Add(max(leastAvoidance, avoidanceFactor*took))
}
