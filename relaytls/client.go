package relaytls

import (
	"context"
	"crypto/tls"
	"encoding/binary"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// Client begins TLS on a leg that [relay.Dial] has made, and that is not parked yet. The leg and
// its client stay here until the handshake ends, so give ctx a deadline. If that passes, the leg is closed.
//
// To move, call the result's Handoff before the client's, and [ResumeClient] where they arrive.
// It negotiates what [NewListener] does, and never resumes a session. Its ConnectionState has
// no certificates, which would travel with every connection: the config's VerifyConnection sees them.
func Client(ctx context.Context, leg relay.Conn, config *tls.Config) (*Conn, error) {
	defer leg.Stay()()
	c := &Conn{inner: leg, isClient: true}
	wire, secrets := &tap{Conn: leg, input: &c.input, isClient: true}, new(secrets)
	config = secrets.narrow(config)
	config.ClientSessionCache = nil
	client := tls.Client(wire, config)
	if err := client.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state := client.ConnectionState()
	state.PeerCertificates, state.VerifiedChains = nil, nil
	if err := c.takeOver(state, secrets, wire); err != nil {
		return nil, err
	}
	return c, nil
}

// ResumeClient goes on with what [Client] began, on one of the [relay.Legs] of a resumed connection.
func ResumeClient(leg relay.Conn) (*Conn, error) {
	own, upper, err := formatOf(true).Unwrap(leg.State())
	if err != nil {
		return nil, err
	}
	restored, err := restore(leg, own, upper)
	if err != nil {
		return nil, err
	}
	c := restored.(*Conn)
	c.isClient = true
	return c, nil
}

// StateVersion names the form in which this build saves and reads a connection's state. A listener's CheckState
// does not see the states of legs. So that it can refuse another form, put this in the client's state.
func StateVersion() byte { return format.Version }

func formatOf(isClient bool) layer.Format {
	if isClient {
		return layer.Format{Name: "client of relaytls", Version: format.Version}
	}
	return format
}

const (
	typeTicket = 4 // NewSessionTicket
	// maxTicket is the limit of crypto/tls, with the message's header.
	maxTicket = 4 + 1<<16
)

// skipTickets returns what follows the whole tickets at the start of some handshake messages.
func skipTickets(messages []byte) []byte {
	for len(messages) >= 4 && messages[0] == typeTicket {
		switch size := 4 + int(binary.BigEndian.Uint32(messages)&0xffffff); {
		case size > len(messages):
			return messages
		case size == len(messages):
			return nil
		default:
			messages = messages[size:]
		}
	}
	return messages
}
