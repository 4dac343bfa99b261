package relaytls

import (
	"bytes"
	"crypto/tls"
	"slices"
)

// masterLabel marks our entry among a session's Extra.
const masterLabel = "relaytls master secret v1:"

// carryMasterInTickets makes TLS 1.2 resumption work. crypto/tls logs no secret
// when it resumes, and keeps the one in a SessionState private. So each ticket
// carries a second copy in Extra, under the same encryption as the first.
func (s *secrets) carryMasterInTickets(adapted, chosen *tls.Config) {
	wrap, unwrap := chosen.WrapSession, chosen.UnwrapSession
	if wrap == nil {
		wrap = chosen.EncryptTicket
	}
	if unwrap == nil {
		unwrap = chosen.DecryptTicket
	}
	adapted.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		session.Extra = append(session.Extra, slices.Concat([]byte(masterLabel), s.master))
		return wrap(state, session)
	}
	adapted.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		session, err := unwrap(ticket, state)
		if session == nil || err != nil {
			return nil, err
		}
		for _, extra := range session.Extra {
			if master, ok := bytes.CutPrefix(extra, []byte(masterLabel)); ok {
				s.master = master // replaced if crypto/tls opts for a full handshake after all
				return session, nil
			}
		}
		return nil, nil // not issued through this package: do a full handshake
	}
}
