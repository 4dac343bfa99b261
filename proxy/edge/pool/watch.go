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

var (
	errNoAddress = errors.New("no backend has an address")
	errForbidden = errors.New("the agent does not allow it; add it to allow-backend")
	errBlocked   = errors.New("this host's firewall stops the connections to it from the egress addresses")
)

// A standing is what a member's checks have found.
type standing struct {
	verdict   health.Verdict
	lastCheck health.Verdict
	checked   bool
	unheard   bool // it is alone, so its verdict is Up, and it has not answered a SYN
}

// after changes the verdict only as far as two checks in a row agree. A new member has none, so its first check decides.
func (s standing) after(check health.Verdict) standing {
	if !s.checked {
		s.verdict, s.lastCheck = check, check
	}
	return standing{verdict: min(max(s.verdict, min(s.lastCheck, check)), max(s.lastCheck, check)), lastCheck: check, checked: true}
}

// followMembers starts the checks of the members that have none, and ends those of the ones that are left out.
func (p *Pool) followMembers(next []*Member) {
	for _, m := range p.members {
		if !slices.Contains(next, m) {
			m.endChecks()
		}
	}
	for _, m := range next {
		if p.settings.CheckInterval == 0 {
			m.standing = standing{}
		} else if m.leave == nil {
			var ctx context.Context
			ctx, m.leave = context.WithCancel(p.running)
			m.noteDown(health.Up, m.verdict)
			go m.keepChecking(ctx, p.settings.CheckInterval)
		}
	}
}

func (m *Member) endChecks() {
	if m.leave != nil {
		m.leave()
		m.leave = nil
		m.noteDown(m.verdict, health.Up)
		m.pool.checked.Broadcast()
	}
}

// AwaitChecks waits until each member has had its first check, if there is a choice among them, or until ctx ends.
func (p *Pool) AwaitChecks(ctx context.Context) {
	defer context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.checked.Broadcast()
	})()
	p.mu.Lock()
	defer p.mu.Unlock()
	for ctx.Err() == nil && len(p.members) > 1 && slices.ContainsFunc(p.members, func(m *Member) bool { return m.leave != nil && !m.checked }) {
		p.checked.Wait()
	}
}

func (m *Member) keepChecking(ctx context.Context, interval time.Duration) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for suspected, doubted := m.suspected, false; ctx.Err() == nil; {
		m.examine(ctx, doubted)
		select {
		case <-ctx.Done():
		case <-ticker.C:
			suspected, doubted = m.suspected, false
		case <-suspected:
			suspected, doubted = nil, true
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

// examine spares a lone backend that could fail nothing but its dial, since it is dialled whatever a check would say. A knock tells operators of it.
// If the backend is doubted, that counts as a failed check before this one.
func (m *Member) examine(ctx context.Context, doubted bool) {
	p := m.pool
	p.mu.Lock()
	settings, alone := p.settings, len(p.members) == 1
	p.mu.Unlock()
	var verdict health.Verdict
	var err error
	switch refusal := m.refusal(); {
	case refusal != nil:
		verdict, err = health.Unreachable, refusal
	case alone && settings.CheckHTTP == "" && settings.BackendTLS == nil:
		knock, cancel := awake.WithTimeout(ctx, knockTimeout)
		defer cancel()
		err = reach.Knock(m.text)(knock)
	default:
		verdict, err = m.check(settings, settings.CheckHTTP).Run(ctx)
	}
	p.mu.Lock()
	if ctx.Err() != nil {
		p.mu.Unlock()
		return
	}
	was := m.standing
	if was.verdict == health.Up && (doubted || was.unheard) {
		was.lastCheck = health.Unreachable
	}
	is := was.after(verdict)
	is.unheard = verdict == health.Up && err != nil
	m.turn(is)
	p.mu.Unlock()
	switch is.verdict {
	case was.verdict:
	case health.Up:
		slog.Info("a backend is up again", "listen", p.name, "backend", m.text)
	default:
		slog.Warn("a backend is down", "listen", p.name, "backend", m.text, "error", err)
	}
}

func (m *Member) check(settings *Settings, path string) health.Check {
	c := health.Check{Address: m.text, Host: m.listedAs, Path: path}
	if settings.ProxyProtocol {
		c.Header = header.Local
	}
	if settings.BackendTLS != nil {
		config := settings.tlsFor(m, settings.Protocols)
		c.TLS, c.Host = config.Clone, net.JoinHostPort(config.ServerName, strconv.Itoa(int(m.addr.Port())))
	}
	return c
}

// turn needs the pool's lock.
func (m *Member) turn(to standing) {
	if to.verdict > m.verdict {
		m.worsen()
		m.noWorse, m.worsen = context.WithCancel(context.Background())
	} else if to.verdict < m.verdict {
		m.avoidUntil = time.Time{}
	}
	if !m.checked {
		m.pool.checked.Broadcast()
	}
	if to.verdict != m.verdict {
		m.noteDown(m.verdict, to.verdict)
	}
	m.standing = to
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
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.settings.CheckInterval == 0 {
		return nil, p.changed
	}
	for _, m := range p.members {
		checks = append(checks, m.reach)
	}
	if len(checks) == 0 {
		checks = append(checks, func(context.Context) error { return errNoAddress })
	}
	return checks, p.changed
}

func (m *Member) reach(ctx context.Context) error {
	m.pool.mu.Lock()
	settings, is := m.pool.settings, m.standing
	m.pool.mu.Unlock()
	if err := m.refusal(); err != nil {
		return err
	} else if is.verdict != health.Unreachable && (is.checked || settings.BackendTLS == nil) {
		return reach.Knock(m.text)(ctx)
	}
	// It may listen, and fail a later step.
	if verdict, err := m.check(settings, "").Run(ctx); verdict == health.Unreachable {
		return err
	}
	return nil
}
