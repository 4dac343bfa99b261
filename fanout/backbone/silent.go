package backbone

import (
	"errors"
	"time"

	"github.com/nats-io/nats.go"
)

// A cluster's member that has lost power refuses nothing, so it takes all of a dial's time. An election breaks several links in a row.

// shunTime outlasts an election.
const shunTime = time.Minute

var errShunned = errors.New("it has just been silent")

// A silences is when each address last let a dial run out of time. It is for one dial at a time.
type silences struct {
	at      map[string]time.Time
	trying  string
	since   time.Time
	shunned bool // some address, in this dial
}

// admit is called before each address is tried.
func (s *silences) admit(addr string) error {
	if s == nil {
		return nil
	} else if s.noteFailure(); time.Since(s.at[addr]) < shunTime {
		s.shunned = true
		return errShunned
	}
	s.trying, s.since = addr, time.Now()
	return nil
}

func (s *silences) noteFailure() {
	if s.trying != "" && time.Since(s.since) > linkTimeout/2 {
		s.at[s.trying] = time.Now()
	}
	s.trying = ""
}

// connect tries those addresses only if all the others refuse.
func (s *silences) connect(l *link, addr string, options []nats.Option) error {
	if s.trying, s.shunned, l.silences = "", false, s; s.at == nil {
		s.at = map[string]time.Time{}
	}
	err := l.connect(addr, options)
	if err == nil {
		return nil
	} else if s.noteFailure(); s.shunned && l.ctx.Err() == nil {
		clear(s.at)
		return s.connect(l, addr, options)
	}
	return err
}
