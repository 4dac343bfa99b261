package edge

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/edge/accesslog"
	"github.com/tidewater/relay/relaytls"
)

// format's version must change with any change to encode that another build could misread.
var format = layer.Format{Name: "relay-edge", Version: 1}

// A state is a pair between workers. Its bytes travel with its sockets. It depends
// on no setting, so a worker serves a pair whose backend it has never heard of.
type state struct {
	backend     string // as it was listed, so perhaps a name; empty if it has yet to dial
	legTLS      byte   // the version of the leg's own state, or zero if it has no TLS
	client, leg progress
	web         *web // it is among what every build reads, so that one which knows no HTTP refuses the pair

	// These follow the rest, where release 0.2.0 does not look, and are left out if all are zero.
	idle          time.Duration
	excuse        time.Duration // what is left of it
	tally         string
	passedThrough bool  // by a listener that ends others' TLS
	rule          Match // that chose the backend
}

// After the idle time come sections, each with its tag. A build passes over those that it does not know.
const (
	tagTally = iota + 1
	tagPassedThrough
	tagExcuse
	tagRule
)

func (p *pair) Save() ([]byte, error) {
	defer p.release()
	p.putBackHello()
	s := state{client: p.client.progress, leg: p.leg.progress, web: p.web, passedThrough: p.isPassedThrough()}
	s.excuse = p.excuseLeft()
	if p.tally != nil {
		s.tally = string(p.tally.Encode())
	}
	if m := p.backend.Load(); m != nil {
		p.noteDelivery()
		s.backend, s.idle, s.rule = m.ListedAs(), p.idleFor(), p.match()
	}
	if secure, ok := p.leg.conn.(*relaytls.Conn); ok {
		s.legTLS = relaytls.StateVersion()
		// With no state at all, a leg that has failed would be closed instead.
		if err := secure.Handoff([]byte{0}); err != nil {
			p.client.socket.Reset()
			return nil, err
		}
	}
	return s.encode(), nil
}

func (p *pair) restore(saved []byte) error {
	p.listener.metrics.resumed.Inc()
	s, err := decodeState(saved)
	if s.tally != "" {
		p.tally = accesslog.Decode([]byte(s.tally))
	}
	if err != nil {
		return err
	}
	if p.client.progress, p.leg.progress, p.web = s.client, s.leg, s.web; p.web != nil {
		p.web.wait.resume(p)
	}
	if s.excuse > 0 {
		p.excuse.extend(s.excuse)
	}
	if s.backend == "" {
		return nil
	}
	legs := relay.Legs(p.client.conn)
	if len(legs) != 1 {
		return fmt.Errorf("it came with %d connections to backends", len(legs))
	}
	leg := legs[0]
	if s.legTLS != 0 {
		if leg, err = relaytls.ResumeClient(leg); err != nil {
			return err
		}
	}
	p.setIdleFor(s.idle)
	p.attach(leg, p.listener.edge.backends.Arrive(addrOf(leg), s.backend), s.rule)
	return nil
}

func (s state) encode() []byte {
	e := make(layer.Encoder, 0, 64)
	e.Bytes([]byte(s.backend))
	e.Uint(uint64(s.legTLS))
	for _, side := range []progress{s.client, s.leg} {
		e.Bool(side.ended)
		e.Bool(side.failed)
	}
	if s.web != nil {
		e = s.web.encode(e)
	}
	var sections, after layer.Encoder
	if s.tally != "" {
		sections.Uint(tagTally)
		sections.Bytes([]byte(s.tally))
	}
	if s.passedThrough {
		sections.Uint(tagPassedThrough)
		sections.Bytes(nil)
	}
	if s.rule != (Match{}) {
		var rule layer.Encoder
		for _, text := range []string{s.rule.SNI, s.rule.Host, s.rule.Path} {
			rule.Bytes([]byte(text))
		}
		sections.Uint(tagRule)
		sections.Bytes(rule)
	}
	if s.excuse > 0 {
		var left layer.Encoder
		left.Uint(uint64(s.excuse.Milliseconds()))
		sections.Uint(tagExcuse)
		sections.Bytes(left)
	}
	if s.idle > 0 || sections != nil {
		after.Uint(uint64(s.idle.Milliseconds()))
	}
	return format.Wrap(e, append(after, sections...))
}

func (s *state) decodeSections(after []byte) {
	d := layer.NewDecoder(after)
	s.idle = time.Duration(d.Uint(math.MaxInt64)) * time.Millisecond // zero if there is none
	for tag := d.Uint16(); tag != 0; tag = d.Uint16() {
		switch section := d.Bytes(); tag {
		case tagTally:
			s.tally = string(section)
		case tagPassedThrough:
			s.passedThrough = true
		case tagExcuse:
			s.excuse = time.Duration(layer.NewDecoder(section).Uint(uint64(maxBackoff.Milliseconds()))) * time.Millisecond
		case tagRule:
			rule := layer.NewDecoder(section)
			s.rule = Match{string(rule.Bytes()), string(rule.Bytes()), string(rule.Bytes())}
		}
	}
}

func wasPassedThrough(saved []byte) bool {
	s, _ := decodeState(saved)
	return s.passedThrough
}

func decodeState(saved []byte) (state, error) {
	own, after, err := format.Unwrap(saved)
	if err != nil {
		return state{}, err
	}
	d := layer.NewDecoder(own)
	s := state{backend: string(d.Bytes()), legTLS: byte(d.Uint(255)), client: progress{d.Bool(), d.Bool()}, leg: progress{d.Bool(), d.Bool()}}
	if !d.Done() {
		s.web = decodeWeb(d)
	}
	s.decodeSections(after)
	switch {
	case !d.Done():
		return s, errors.New("relay-edge: the state is malformed")
	case s.legTLS != 0 && s.legTLS != relaytls.StateVersion():
		return s, fmt.Errorf("relay-edge: the state of the backend's TLS has version %d, and this build reads version %d", s.legTLS, relaytls.StateVersion())
	}
	return s, nil
}
