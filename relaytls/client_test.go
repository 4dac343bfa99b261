package relaytls

import (
	"crypto/tls"
	"errors"
	"slices"
	"testing"
)

// Package edge tests whole connections, and their moves.
func TestAClientSkipsTicketsHoweverTheyAreCut(t *testing.T) {
	ticket := []byte{typeTicket, 0, 0, 5, 24, 0, 0, 1, 0}
	messages := slices.Concat(ticket, ticket, keyUpdateHeader, []byte{updateRequested})
	for cut := 1; cut < len(messages); cut++ {
		c := &Conn{isClient: true, facts: facts{suite: tls.TLS_AES_128_GCM_SHA256}}
		first, _ := suites[c.facts.suite].trafficKeys(make([]byte, 32))
		if err := errors.Join(c.setKeys(savedDirection{first, 7}, savedDirection{first, 7}), c.receiveHandshake(messages[:cut])); err != nil {
			t.Fatal(err)
		}
		moved, err := ResumeClient(resumedLeg{state: formatOf(true).Wrap(c.save().marshal(), nil)})
		if err != nil {
			t.Fatal(err)
		}
		if err := moved.receiveHandshake(messages[cut:]); err != nil || moved.in.seq != 0 || !moved.updateOwed.Load() || len(moved.keyUpdate) > 0 {
			t.Errorf("cut at %d, the KeyUpdate was missed: %v", cut, err)
		}
	}
}

type resumedLeg struct {
	inner
	state []byte
}

func (l resumedLeg) State() []byte { return l.state }
