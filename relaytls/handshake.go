package relaytls

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/tidewater/relay"
)

var errNoSecrets = errors.New("relaytls: crypto/tls did not reveal the connection's keys")

// serverHandshake lets crypto/tls do the handshake, and then takes over from
// it. The tls.Conn is dropped unclosed, and never sends again.
func serverHandshake(ctx context.Context, inner relay.Conn, config *tls.Config) (relay.Conn, error) {
	c := &Conn{inner: inner}
	wire, secrets := &tap{Conn: inner, input: &c.input}, new(secrets)
	server := tls.Server(wire, secrets.watch(config))
	if err := server.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	c.facts = factsOf(server.ConnectionState())
	suite, ok := suites[c.facts.suite]
	if !ok {
		return nil, fmt.Errorf("relaytls: cipher suite %s cannot move", tls.CipherSuiteName(c.facts.suite))
	}
	client, ours, err := secrets.expand(suite, wire)
	if err != nil {
		return nil, err
	}
	if err := c.setKeys(savedDirection{keys: client}, savedDirection{keys: ours}); err != nil {
		return nil, err
	}
	return c, c.catchUp(wire)
}

// catchUp moves the counters past the records that crypto/tls has already
// protected with these keys: Finished in TLS 1.2, session tickets in TLS 1.3.
// Ours are counted by opening them, which assumes nothing about how many
// tickets it sends or how it cuts them up.
func (c *Conn) catchUp(wire *tap) error {
	for record := range records(wire.sent) {
		_, _, _ = c.out.open(bytes.Clone(record)) // advances only if the record is under this key
	}
	if c.out.suite.tls13 {
		return nil // the client's Finished is under its handshake key
	}
	if c.out.seq == 0 {
		return errNoSecrets // our own Finished did not open
	}
	c.in.seq = wire.receivedSinceChange
	return nil
}
