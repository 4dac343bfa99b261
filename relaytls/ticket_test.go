package relaytls

import (
	"crypto/tls"
	"strconv"
	"testing"

	"github.com/tidewater/relay/internal/layer/layertest"
)

// expectResumption connects, moves, and checks both ends' view.
func expectResumption(t *testing.T, b *bench, client *tls.Config, want bool) {
	t.Helper()
	p := b.connect(t, client)
	p.move(t)
	p.exchange(t)
	if server, client := p.server.ConnectionState().DidResume, p.client.ConnectionState().DidResume; server != want || client != want {
		t.Fatalf("DidResume is %v on the server and %v on the client, want %v", server, client, want)
	}
}

func resumingConfigs(v variant) (server, client *tls.Config) {
	server, client = v.configs()
	client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return server, client
}

// withSessionStore keeps sessions on the server, with their numbers as tickets.
func withSessionStore(config *tls.Config) *tls.Config {
	var store [][]byte
	config.WrapSession = func(_ tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		encoded, err := session.Bytes()
		store = append(store, encoded)
		return []byte(strconv.Itoa(len(store) - 1)), err
	}
	config.UnwrapSession = func(ticket []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
		if i, err := strconv.Atoi(string(ticket)); err == nil {
			return tls.ParseSessionState(store[i])
		}
		return nil, nil
	}
	return config
}

func TestResumption(t *testing.T) {
	for name, setUp := range map[string]func(*tls.Config) *tls.Config{
		"automatic keys": func(c *tls.Config) *tls.Config { return c },
		"chosen config":  choosing,
		"own store":      withSessionStore,
		"cloned for each client": func(c *tls.Config) *tls.Config {
			c.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.Clone(), nil }
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachVariant(t, func(t *testing.T, v variant) {
				server, client := resumingConfigs(v)
				b := newBench(t, setUp(server))
				expectResumption(t, b, client, false)
				expectResumption(t, b, client, true)
				expectResumption(t, b, client, true) // from a ticket that a resumption issued
			})
		})
	}
}

func TestResumptionFollowsTheTicketKeys(t *testing.T) {
	eachVariant(t, func(t *testing.T, v variant) {
		first, client := resumingConfigs(v)
		second, _ := v.configs()
		a, b := newBench(t, first), newBench(t, choosing(second))
		first.SetSessionTicketKeys([][32]byte{{1}})
		second.SetSessionTicketKeys([][32]byte{{1}})
		expectResumption(t, a, client, false)
		expectResumption(t, b, client, true)
		first.SetSessionTicketKeys([][32]byte{{2}})
		expectResumption(t, a, client, false)
	})
}

func TestATicketOfPlainTLS12GetsAFullHandshake(t *testing.T) {
	server, client := resumingConfigs(tls12)
	server.SetSessionTicketKeys([][32]byte{{1}})
	wire := layertest.NewClient()
	go func() { _ = tls.Server(wire.Server(), server).Handshake() }()
	must(t, tls.Client(wire, client).Handshake())

	b := newBench(t, server)
	expectResumption(t, b, client, false)
	expectResumption(t, b, client, true)
}
