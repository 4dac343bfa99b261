package drain

import (
	"crypto/rand"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// maxReasonsLogged bounds an operation's lines, since applications can make up reasons without end.
const maxReasonsLogged = 100

// A story is what an operation tells its log, and whoever watches it: who asked,
// the start, each new reason for waiting, and the end.
type story struct {
	id   string
	kind string // "drain" or "move"
	log  *slog.Logger

	mu         sync.Mutex
	phase      Phase
	waitingFor []reason.Reason
	passedOver []reason.Reason
	logged     map[reason.Reason]bool
}

// An obstacle is something that holds an operation up.
type obstacle struct {
	what string // how much, which changes from moment to moment
	why  reason.Reason
	such string // one of them, if it can be named
}

func (o obstacle) asReason() reason.Reason {
	if o.what == "" {
		return o.why
	}
	if o.such != "" {
		return o.why.Code.Becausef("%s (%s), such as %s", o.what, o.why, o.such)
	}
	return o.why.Code.Becausef("%s (%s)", o.what, o.why)
}

func (op *Operation) logStart(log *slog.Logger) {
	op.id, op.kind, op.logged = strings.ToLower(rand.Text()[:8]), "move", map[reason.Reason]bool{}
	attrs := []any{"by", op.by, "connections", op.before.Connections, "buckets", op.before.Buckets}
	if op.isDrain {
		op.kind = "drain"
	} else {
		attrs = append(attrs, "count", op.count)
	}
	if op.within > 0 {
		attrs = append(attrs, "within", op.within)
	}
	if op.deadline > 0 {
		attrs = append(attrs, "deadline", op.deadline)
	}
	if len(op.to) > 0 {
		attrs = append(attrs, "to", strings.Join(op.to, ","))
	}
	op.log = log.With("operation", op.id)
	op.log.Info("a "+op.kind+" began", attrs...)
}

func (s *story) logEnd(p Progress, err error) {
	log := s.log.With("moved", p.Moved, "remaining", p.Remaining, "aborted", p.Aborted, "ended", p.Ended, "evicted", p.Evicted, "handshakes", p.Handshakes, "took", p.Elapsed)
	if err != nil {
		log.Warn("the "+s.kind+" failed", "error", err)
	} else {
		log.Info("the " + s.kind + " finished")
	}
}

func (s *story) enter(phase Phase) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.phase = phase; phase >= WaitingForFronts {
		s.waitingFor = nil // the gateway is empty
	}
}

// waitFor replaces the reasons for waiting.
func (s *story) waitFor(obstacles ...obstacle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitingFor = nil
	for _, o := range obstacles {
		s.waitingFor = append(s.waitingFor, o.asReason())
		if s.isNews(o.why) {
			attrs := []any{"reason", o.why.Code.String(), "for", obstacle{what: o.what, why: o.why}.asReason().Text}
			if o.such != "" {
				attrs = append(attrs, "such_as", o.such)
			}
			s.log.Info("the "+s.kind+" is waiting", attrs...)
		}
	}
}

// waitWhile runs f, and says why if that takes long enough to be noticed.
func (s *story) waitWhile(why reason.Reason, f func() error) error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	select {
	case err := <-done:
		return err
	case <-time.After(noticedAfter(why)):
	}
	s.waitFor(obstacle{why: why})
	defer s.waitFor()
	return <-done
}

// passOver replaces the reasons why gateways that are serving get nothing.
func (s *story) passOver(reasons []reason.Reason) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passedOver = reasons
	for _, why := range reasons {
		if s.isNews(why) {
			s.log.Warn("the "+s.kind+" passed over a target", "reason", why.Code.String(), "error", why)
		}
	}
}

func (s *story) isNews(why reason.Reason) bool {
	if s.logged[why] || len(s.logged) >= maxReasonsLogged {
		return false
	}
	s.logged[why] = true
	return true
}

func (s *story) soFar() Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Progress{ID: s.id, Phase: s.phase, WaitingFor: s.waitingFor, PassedOver: s.passedOver}
}
