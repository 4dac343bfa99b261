package pool

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater/relay/proxy/edge/header"
	"github.com/tidewater/relay/proxy/edge/health"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/reach"
)

// suspicion is how long a backend gets no more than its share, after it has turned a client away.
const suspicion = 10 * time.Second

// knockTimeout lets one SYN be lost.
const knockTimeout = 2 * time.Second

var errNoAddress = errors.New("no backend has an address")

// followMembers starts the checks of the new members, and ends those of the ones that are left out.
func (p *Pool) followMembers(next []*Member) {
	if p.settings.CheckInterval == 0 {
		return
	}
	for _, m := range p.members {
		if !slices.Contains(next, m) {
			m.leave()
		}
	}
	for _, m := range next {
		if m.leave == nil {
			var ctx context.Context
			ctx, m.leave = context.WithCancel(p.running)
			go m.keepChecking(ctx)
		}
	}
}

// keepChecking changes the verdict when two checks in a row are against it. A new member has none, so its first check decides.
func (m *Member) keepChecking(ctx context.Context) {
	ticker := time.NewTicker(m.pool.settings.CheckInterval)
	defer ticker.Stop()
	standing, checked := m.standing()
	m.noteDown(health.Up, standing)
	defer func() { m.noteDown(standing, health.Up) }()
	for doubted, suspected := !checked, m.suspected; ; {
		verdict, err := m.examine(ctx)
		if ctx.Err() != nil {
			return
		}
		if doubted {
			m.turn(verdict, err)
			m.noteDown(standing, verdict)
			standing = verdict
		}
		doubted = verdict != standing
		select {
		case <-ctx.Done():
		case <-ticker.C:
			suspected = m.suspected
		case <-suspected:
			doubted, suspected = doubted || standing == health.Up, nil
		}
	}
}

// Suspect reports that the backend has ended a new pair without a word. That counts as one failed check, and brings the next forward,
// once in an interval. It cannot count for more, since a client may have provoked it.
func (m *Member) Suspect() {
	if m.pool == nil { // the pair has moved here, so it is not new
		return
	}
	m.pool.mu.Lock()
	m.suspectUntil = time.Now().Add(suspicion)
	m.pool.mu.Unlock()
	select {
	case m.suspected <- struct{}{}:
	default:
	}
}

// examine spares a lone backend unless it has an HTTP check, since it is dialled whatever a check would say. A knock tells operators of it.
func (m *Member) examine(ctx context.Context) (health.Verdict, error) {
	p := m.pool
	p.mu.Lock()
	spared := len(p.members) == 1 && p.settings.CheckHTTP == ""
	m.unheard = m.unheard && spared
	p.mu.Unlock()
	if !spared {
		return m.check(p.settings.CheckHTTP).Run(ctx)
	}
	ctx, cancel := awake.WithTimeout(ctx, knockTimeout)
	defer cancel()
	err := reach.Knock(m.text)(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	m.unheard = err != nil
	return health.Up, nil
}

func (m *Member) check(path string) health.Check {
	c := health.Check{Address: m.text, Host: m.entry.Address, Path: path}
	if m.pool.settings.ProxyProtocol {
		c.Header = header.Local
	}
	if m.pool.settings.BackendTLS != nil {
		c.TLS, c.Host = m.TLS, net.JoinHostPort(m.TLS().ServerName, strconv.Itoa(int(m.addr.Port())))
	}
	return c
}

func (m *Member) standing() (_ health.Verdict, checked bool) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	return m.verdict, m.checked
}

func (m *Member) turn(verdict health.Verdict, reason error) {
	m.pool.mu.Lock()
	was := m.verdict
	if m.verdict, m.checked = verdict, true; verdict > was {
		m.worsen()
		m.noWorse, m.worsen = context.WithCancel(context.Background())
	} else if verdict < was {
		m.avoidUntil = time.Time{}
	}
	m.pool.mu.Unlock()
	switch verdict {
	case was:
	case health.Up:
		slog.Info("a backend is up again", "listen", m.pool.name, "backend", m.text)
	default:
		slog.Warn("a backend is down", "listen", m.pool.name, "backend", m.text, "error", reason)
	}
}

func (m *Member) noteDown(was, is health.Verdict) {
	if was != health.Up {
		m.downNow.Dec()
	}
	if is != health.Up {
		m.downNow.Inc()
	}
}

// Reach returns the checks of whether this host reaches any backend at all, and a channel that is closed when they are out of date.
// There are none if health checks are off.
func (p *Pool) Reach() (checks []reach.Check, outdated <-chan struct{}) {
	if p.settings.CheckInterval == 0 {
		return nil, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		checks = append(checks, m.reach)
	}
	if len(checks) == 0 {
		checks = append(checks, func(context.Context) error { return errNoAddress })
	}
	return checks, p.changed
}

func (m *Member) reach(ctx context.Context) error {
	if standing, _ := m.standing(); standing != health.Unreachable {
		return reach.Knock(m.text)(ctx)
	}
	// It may listen, and fail a later step.
	if verdict, err := m.check("").Run(ctx); verdict == health.Unreachable {
		return err
	}
	return nil
}
