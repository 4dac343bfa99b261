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
	if err := c.takeOver(server.ConnectionState(), secrets, wire); err != nil {
		return nil, err
	}
	c.recordLimit = uint16(wire.hello.Hello().MaxPlaintext(c.out.suite.tls13))
	return c, nil
}

// takeOver goes on from a handshake that has succeeded.
func (c *Conn) takeOver(state tls.ConnectionState, secrets *secrets, wire *tap) error {
	c.facts, c.exporter = factsOf(state), exporterOf(state)
	suite, ok := suites[c.facts.suite]
	if !ok {
		return fmt.Errorf("relaytls: cipher suite %s cannot move", tls.CipherSuiteName(c.facts.suite))
	}
	theirs, ours, err := secrets.expand(suite, wire)
	if err != nil {
		return err
	}
	if c.isClient {
		theirs, ours = ours, theirs
	}
	if err := c.setKeys(savedDirection{keys: theirs}, savedDirection{keys: ours}); err != nil {
		return err
	}
	return c.catchUp(wire)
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
		return nil // the peer's Finished is under its handshake key
	}
	if c.out.seq == 0 {
		return errNoSecrets // our own Finished did not open
	}
	c.in.seq = wire.receivedSinceChange
	return nil
}
