package relaytls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"slices"
)

// secrets collects what one handshake derives, by being its KeyLogWriter.
type secrets struct {
	master         []byte // TLS 1.2
	client, server []byte // TLS 1.3
	keyLog         io.Writer
}

// watch returns the config for one handshake: config, or what its
// GetConfigForClient chooses, made to give up its secrets.
func (s *secrets) watch(config *tls.Config) *tls.Config {
	// A clone shares the automatic ticket keys that its original has at the
	// time. Only using them makes the original create and rotate them.
	_, _ = config.DecryptTicket(nil, tls.ConnectionState{})
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if config.GetConfigForClient == nil {
			return s.adapt(config, hello), nil
		}
		chosen, err := config.GetConfigForClient(hello)
		if err != nil {
			return nil, err
		}
		return s.adapt(cmp.Or(chosen, config), hello), nil
	}
	return outer
}

// narrow returns a copy of chosen that negotiates only what can move, and gives up its secrets.
func (s *secrets) narrow(chosen *tls.Config) *tls.Config {
	adapted := chosen.Clone()
	adapted.MinVersion = max(chosen.MinVersion, tls.VersionTLS12)
	adapted.CipherSuites = movableSuites(chosen.CipherSuites)
	adapted.KeyLogWriter, s.keyLog = s, chosen.KeyLogWriter
	return adapted
}

func (s *secrets) adapt(chosen *tls.Config, hello *tls.ClientHelloInfo) *tls.Config {
	adapted := s.narrow(chosen)
	allowsTLS13 := chosen.MaxVersion == 0 || chosen.MaxVersion >= tls.VersionTLS13
	if !allowsTLS13 || !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		s.carryMasterInTickets(adapted, chosen)
	}
	return adapted
}

// movableSuites narrows a config's CipherSuites. It never returns nil, which
// would mean the defaults.
func movableSuites(allowed []uint16) []uint16 {
	if allowed == nil {
		return defaultSuites
	}
	return slices.DeleteFunc(append([]uint16{}, allowed...), func(id uint16) bool { return suites[id] == nil })
}

// defaultSuites are those among the defaults of crypto/tls that can move.
var defaultSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

// Write takes one line of an NSS key log: label, client random and secret.
func (s *secrets) Write(line []byte) (int, error) {
	fields := bytes.Fields(line)
	if len(fields) != 3 {
		return 0, errNoSecrets
	}
	secret, err := hex.AppendDecode(nil, fields[2])
	if err != nil {
		return 0, errNoSecrets // err would quote the secret
	}
	switch string(fields[0]) {
	case "CLIENT_RANDOM":
		s.master = secret
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client = secret
	case "SERVER_TRAFFIC_SECRET_0":
		s.server = secret
	}
	if s.keyLog != nil {
		return s.keyLog.Write(line)
	}
	return len(line), nil
}

// expand returns the keys of each side, after a handshake that has succeeded.
func (s *secrets) expand(suite *suite, wire *tap) (client, server keys, err error) {
	switch {
	case suite.tls13 && s.client != nil && s.server != nil:
		client, clientErr := suite.trafficKeys(s.client)
		server, serverErr := suite.trafficKeys(s.server)
		return client, server, errors.Join(clientErr, serverErr)
	case !suite.tls13 && s.master != nil:
		clientRandom, serverRandom := wire.randoms()
		client, server = suite.keyBlock(s.master, clientRandom, serverRandom)
		return client, server, nil
	}
	return keys{}, keys{}, errNoSecrets
}
