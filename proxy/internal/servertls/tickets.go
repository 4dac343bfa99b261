package servertls

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// ticketDays is how long crypto/tls accepts a ticket.
	ticketDays = 7
	// leastSecret is the length of the shortest secret in a file.
	leastSecret = 32
)

// LoadSecret reads a secret for tickets for the first time.
func LoadSecret(path string) (*Followed[[]byte], error) {
	return follow(func(texts [][]byte) ([]byte, error) {
		if len(texts[0]) < leastSecret {
			return nil, fmt.Errorf("it has under %d characters; make it with 'openssl rand -hex 32'", leastSecret)
		}
		return texts[0], nil
	}, path)
}

// tickets seals the sessions of one certificate with a key for each day, which every worker derives from what they already share.
//
// A ticket of TLS 1.2 crosses the network in the clear, and holds its session's keys. If the private key alone could open
// it, whoever stole that could read every recorded session. So with no secret, those have keys that never leave the process.
// TLS 1.3 has no such weakness, since a resumed session makes a new key exchange.
type tickets struct {
	certificate *Certificate
	secret      func() []byte // nil for none
	now         func() time.Time
	own         tls.Config // only for its ticket keys, as is shared

	mu     sync.Mutex
	shared *tls.Config
	from   *tls.Certificate
	salt   []byte // the secret that it was derived with
	day    int64
}

func (t *tickets) wrap(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	keys, err := t.keys(state.Version)
	if err != nil {
		return nil, err
	}
	session.Extra = append(session.Extra, nameOf(state))
	return keys.EncryptTicket(state, session)
}

func (t *tickets) unwrap(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
	keys, err := t.keys(state.Version)
	if err != nil {
		return nil, err
	}
	session, err := keys.DecryptTicket(ticket, state)
	if session == nil || !slices.ContainsFunc(session.Extra, func(extra []byte) bool { return bytes.Equal(extra, nameOf(state)) }) {
		return nil, err // and the client gets a whole handshake
	}
	return session, nil
}

// nameOf ties a session to the server name that it was made for, as RFC 6066 demands in section 3.
func nameOf(state tls.ConnectionState) []byte {
	return []byte("relay server name " + strings.ToLower(state.ServerName))
}

func (t *tickets) keys(version uint16) (*tls.Config, error) {
	var secret []byte
	if t.secret != nil {
		secret = t.secret()
	}
	if version < tls.VersionTLS13 && len(secret) == 0 {
		return &t.own, nil
	}
	certificate, today := t.certificate.Current(), t.now().Unix()/(24*60*60)
	t.mu.Lock()
	defer t.mu.Unlock()
	if certificate != t.from || today != t.day || !bytes.Equal(secret, t.salt) {
		keys, err := derive(certificate, secret, today)
		if err != nil {
			return nil, err
		}
		t.shared, t.from, t.salt, t.day = new(tls.Config), certificate, secret, today
		t.shared.SetSessionTicketKeys(keys)
	}
	return t.shared, nil
}

// derive returns today's key, which seals, and then the others that open. Another host's clock may say that it is tomorrow.
func derive(certificate *tls.Certificate, secret []byte, today int64) (keys [][32]byte, _ error) {
	private, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	days := []int64{today, today + 1}
	for day := today - 1; day >= today-ticketDays; day-- {
		days = append(days, day)
	}
	for _, day := range days {
		key, err := hkdf.Key(sha256.New, private, secret, fmt.Sprint("relay session tickets, day ", day), 32)
		if err != nil {
			return nil, err
		}
		keys = append(keys, [32]byte(key))
	}
	return keys, nil
}
